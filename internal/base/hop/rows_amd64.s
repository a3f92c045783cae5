#include "go_asm.h"
#include "textflag.h"

#define UNZIGZAG(from, y) VMOVDQU from, y; VPAND y, Y13, Y5; VPSUBQ Y5, Y15, Y5; VPSRLQ $1, y, y; VPXOR Y5, y, y

// func joinAVX2(rows []Row, last Key, endpoints, callers, flows, failed *packed.Column) (risen int)
TEXT ·joinAVX2(SB), NOSPLIT, $0-72
	MOVQ         rows_base+0(FP), DI
	MOVQ         rows_len+8(FP), CX
	MOVQ         last+24(FP), AX
	VMOVQ        AX, X10
	VPBROADCASTQ X10, Y10
	MOVQ         endpoints+32(FP), R8
	MOVQ         callers+40(FP), R9
	MOVQ         flows+48(FP), R10
	MOVQ         failed+56(FP), R11
	VPCMPEQQ     Y11, Y11, Y11
	VPSRLQ       $const_endpointBits, Y11, Y12 // The bits of a caller.
	VPSRLQ       $63, Y11, Y13             // One.
	VPSLLQ       $63, Y11, Y11             // The top bit.
	VPXOR        Y9, Y9, Y9                // How many keys have risen.
	VPXOR        Y15, Y15, Y15
	XORQ         BX, BX

four:
	// Each key is the one before it, less the bits in Y1, plus Y0.
	VMOVDQU  (R8)(BX*8), Y0
	VPSLLQ   $(const_partyBits+const_entranceBits), Y0, Y1
	VPSRLQ   $(const_endpointBits-const_entranceBits), Y0, Y0
	VPSLLQ   $const_partyBits, Y0, Y0
	VPOR     Y1, Y0, Y0
	VPCMPEQQ Y15, Y0, Y1
	VPANDN   Y12, Y1, Y1
	VMOVDQU  (R9)(BX*8), Y2
	VPSLLQ   $const_roleBits, Y2, Y3
	VPSRLQ   $(const_partyBits-const_roleBits), Y2, Y2
	VPOR     Y3, Y2, Y2
	VPAND    Y12, Y2, Y2
	VPOR     Y2, Y0, Y0

	// Make that hold from the key before each pair, and then from the key before all four.
	VPSLLDQ    $8, Y0, Y2
	VPSLLDQ    $8, Y1, Y3
	VPANDN     Y2, Y1, Y2
	VPADDQ     Y2, Y0, Y0
	VPOR       Y3, Y1, Y1
	VPERM2I128 $0x08, Y0, Y0, Y2
	VPERM2I128 $0x08, Y1, Y1, Y3
	VPSHUFD    $0xee, Y2, Y2
	VPSHUFD    $0xee, Y3, Y3
	VPANDN     Y2, Y1, Y2
	VPADDQ     Y2, Y0, Y0
	VPOR       Y3, Y1, Y1
	VPANDN     Y10, Y1, Y2
	VPADDQ     Y2, Y0, Y0

	VPERMQ   $0x90, Y0, Y2
	VPBLENDD $0x03, Y10, Y2, Y2
	VPERMQ   $0xff, Y0, Y10
	VPXOR    Y11, Y2, Y2
	VPXOR    Y11, Y0, Y3
	VPCMPGTQ Y2, Y3, Y2
	VPSUBQ   Y2, Y9, Y9

	// Three columns become four rows.
	UNZIGZAG((R10)(BX*8), Y1)
	UNZIGZAG((R11)(BX*8), Y2)
	VPUNPCKLQDQ  Y1, Y0, Y3
	VPBLENDD     $0xcc, Y0, Y2, Y4
	VPUNPCKHQDQ  Y2, Y1, Y5
	VMOVDQU      X3, (DI)
	VMOVDQU      X4, 16(DI)
	VMOVDQU      X5, 32(DI)
	VEXTRACTI128 $1, Y3, 48(DI)
	VEXTRACTI128 $1, Y4, 64(DI)
	VEXTRACTI128 $1, Y5, 80(DI)
	ADDQ         $(4*Row__size), DI
	ADDQ         $4, BX
	CMPQ         BX, CX
	JB           four

	VEXTRACTI128 $1, Y9, X0
	VPADDQ       X0, X9, X9
	VPSHUFD      $0xee, X9, X0
	VPADDQ       X0, X9, X9
	VMOVQ        X9, AX
	MOVQ         AX, risen+64(FP)
	VZEROUPPER
	RET
