#include "textflag.h"

// func prefetch(table []byte, size uintptr, places []uint32)
TEXT ·prefetch(SB), NOSPLIT, $0-56
	MOVQ table_base+0(FP), AX
	MOVQ size+24(FP), BX
	MOVQ places_base+32(FP), SI
	MOVQ places_len+40(FP), CX
	LEAQ (SI)(CX*4), CX

next: // There is at least one place.
	MOVL       (SI), DX
	IMULQ      BX, DX
	PREFETCHT0 (AX)(DX*1)
	ADDQ       $4, SI
	CMPQ       SI, CX
	JB         next
	RET
