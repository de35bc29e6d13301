#include "textflag.h"

// func PrefetchLines(address unsafe.Pointer, size int)
TEXT ·PrefetchLines(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ size+8(FP), CX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	SUBQ       $64, CX
	JG         loop
	RET
