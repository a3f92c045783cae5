#include "textflag.h"

DATA lanes<>+0(SB)/8, $0
DATA lanes<>+8(SB)/8, $1
DATA lanes<>+16(SB)/8, $2
DATA lanes<>+24(SB)/8, $3
GLOBL lanes<>(SB), RODATA|NOPTR, $32

// Y5 gets the width in DX, Y6 the bit at which each of four values starts, and Y7 a value's mask.
#define SPREAD \
	VMOVQ        DX, X5;              \
	VPBROADCASTQ X5, Y5;              \
	VPMULUDQ     lanes<>(SB), Y5, Y6; \
	VPCMPEQQ     Y0, Y0, Y0;          \
	VPSLLVQ      Y5, Y0, Y7;          \
	VPXOR        Y0, Y7, Y7

// func unpackVectors(column *Column, n int, data *byte, width uint)
TEXT ·unpackVectors(SB), NOSPLIT, $0-32
	MOVQ column+0(FP), DI
	MOVQ n+8(FP), CX
	MOVQ data+16(FP), SI
	MOVQ width+24(FP), DX
	SPREAD

	// Eight values take width bytes. The last four start in byte BX, at its middle if width is odd.
	MOVQ   DX, BX
	SHRQ   $1, BX
	VPSLLQ $63, Y5, Y4
	VPSRLQ $61, Y4, Y4
	VPADDQ Y6, Y4, Y4

eight:
	VPBROADCASTQ (SI), Y0
	VPBROADCASTQ (SI)(BX*1), Y1
	VPSRLVQ      Y6, Y0, Y0
	VPSRLVQ      Y4, Y1, Y1
	VPAND        Y7, Y0, Y0
	VPAND        Y7, Y1, Y1
	VMOVDQU      Y0, (DI)
	VMOVDQU      Y1, 32(DI)
	ADDQ         DX, SI
	ADDQ         $64, DI
	SUBQ         $8, CX
	JG           eight
	VZEROUPPER
	RET

// func packVectors(words *[32]uint64, column *Column, n int, width uint)
TEXT ·packVectors(SB), NOSPLIT, $0-32
	MOVQ words+0(FP), DI
	MOVQ column+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ width+24(FP), DX
	SPREAD

eight:
	VPAND        (SI), Y7, Y0
	VPAND        32(SI), Y7, Y1
	VPSLLVQ      Y6, Y0, Y0
	VPSLLVQ      Y6, Y1, Y1
	VPUNPCKLQDQ  Y1, Y0, Y2
	VPUNPCKHQDQ  Y1, Y0, Y0
	VPOR         Y2, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPOR         X1, X0, X0
	VMOVDQU      X0, (DI)
	ADDQ         $64, SI
	ADDQ         $16, DI
	SUBQ         $8, CX
	JG           eight
	VZEROUPPER
	RET

// func markVectors(marks *[2]uint64, column *Column, n int, width uint)
TEXT ·markVectors(SB), NOSPLIT, $0-32
	MOVQ  marks+0(FP), DI
	MOVQ  column+8(FP), SI
	MOVQ  n+16(FP), CX
	MOVQ  width+24(FP), DX
	SPREAD
	VPXOR Y4, Y4, Y4

eight:
	VPANDN    (SI), Y7, Y0
	VPANDN    32(SI), Y7, Y1
	VPCMPEQQ  Y4, Y0, Y0
	VPCMPEQQ  Y4, Y1, Y1
	VPACKSSDW Y1, Y0, Y0
	VPERMQ    $0xd8, Y0, Y0
	VMOVMSKPS Y0, AX
	NOTL      AX
	MOVB      AX, (DI)
	ADDQ      $64, SI
	INCQ      DI
	SUBQ      $8, CX
	JG        eight
	VZEROUPPER
	RET
