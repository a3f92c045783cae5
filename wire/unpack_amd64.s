#include "textflag.h"

#define BROADCAST(from, x, y) MOVL from, AX; VMOVD AX, x; VPBROADCASTD x, y

// func unpackAVX2(dst *uint32, data *byte, plan *unpackPlan, rounds, width int, base, mask uint32)
TEXT ·unpackAVX2(SB), NOSPLIT, $0-48
	MOVQ dst+0(FP), DI
	MOVQ data+8(FP), SI
	MOVQ plan+16(FP), R8
	MOVQ rounds+24(FP), CX
	MOVQ width+32(FP), DX
	MOVQ DX, BX
	SHRQ $1, BX
	MOVL base+40(FP), R9
	MOVL mask+44(FP), R10
	BROADCAST(R9, X6, Y6)
	BROADCAST(R10, X7, Y7)

	// A value may reach into a fifth byte. Y4 and Y5 do for that what Y2 and Y3 do for the first four.
	VMOVDQU (R8), Y2
	VMOVDQU 32(R8), Y3
	BROADCAST($0x04040404, X4, Y4)
	VPADDB  Y2, Y4, Y4
	BROADCAST($32, X5, Y5)
	VPSUBD  Y3, Y5, Y5

round:
	VMOVDQU     (SI), X0
	VINSERTI128 $1, (SI)(BX*1), Y0, Y0
	VPSHUFB     Y4, Y0, Y1
	VPSHUFB     Y2, Y0, Y0
	VPSLLVD     Y5, Y1, Y1
	VPSRLVD     Y3, Y0, Y0
	VPOR        Y1, Y0, Y0
	VPAND       Y7, Y0, Y0
	VPADDD      Y6, Y0, Y0
	VMOVDQU     Y0, (DI)
	ADDQ        DX, SI
	ADDQ        $32, DI
	DECQ        CX
	JNZ         round

	VZEROUPPER
	RET
