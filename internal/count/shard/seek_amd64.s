#include "textflag.h"

// func seekAVX2(places []uint32, keys []hop.Key, from int, sought *hop.Key, stride uintptr) int
TEXT ·seekAVX2(SB), NOSPLIT, $0-80
	MOVQ places_base+0(FP), DI
	MOVQ places_len+8(FP), R8
	MOVQ keys_base+24(FP), SI
	MOVQ keys_len+32(FP), R9
	SUBQ $16, R9
	MOVQ from+48(FP), BX
	MOVQ sought+56(FP), DX
	MOVQ stride+64(FP), R10
	XORQ CX, CX

block:
	CMPQ       BX, R9
	JG         done
	PREFETCHT0 1024(SI)(BX*8)
	PREFETCHT0 1088(SI)(BX*8)
	MOVQ       120(SI)(BX*8), R11
	CMPQ       R11, (DX)
	JB         next

row: // Count the lesser of the 16 keys at BX. Each gives two bits.
	VPBROADCASTQ (DX), Y0
	VPCMPGTQ     (SI)(BX*8), Y0, Y1
	VPCMPGTQ     32(SI)(BX*8), Y0, Y2
	VPCMPGTQ     64(SI)(BX*8), Y0, Y3
	VPCMPGTQ     96(SI)(BX*8), Y0, Y4
	VPACKSSDW    Y2, Y1, Y1
	VPACKSSDW    Y4, Y3, Y3
	VPACKSSDW    Y3, Y1, Y1
	VPMOVMSKB    Y1, AX
	POPCNTL      AX, AX
	SHRL         $1, AX
	ADDL         BX, AX
	MOVL         AX, (DI)(CX*4)
	ADDQ         R10, DX
	INCQ         CX
	CMPQ         CX, R8
	JAE          done
	CMPQ         R11, (DX)
	JAE          row

next:
	ADDQ $16, BX
	JMP  block

done:
	MOVQ CX, ret+72(FP)
	VZEROUPPER
	RET
