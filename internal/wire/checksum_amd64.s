#include "textflag.h"

// func foldBlocks(data []byte, paddingSize int, state uint32) uint32
TEXT ·foldBlocks(SB), NOSPLIT, $64-44
	MOVQ data_base+0(FP), SI
	MOVQ data_len+8(FP), DI
	MOVQ paddingSize+24(FP), CX
	MOVL state+32(FP), DX
	ADDQ SI, DI

	// Z16 is the first block. A masked load from before data would be shorter, but would
	// wait for the preceding cache line.
	MOVQ        $-1, AX
	SHRQ        CX, AX
	KMOVQ       AX, K1
	SHLQ        CX, AX
	KMOVQ       AX, K2
	VMOVDQU8.Z  (SI), K1, Z16
	VPEXPANDB.Z Z16, K2, Z16
	SUBQ        CX, SI
	VMOVD       DX, X17
	VPXORQ      Z17, Z16, Z16

	// Each lane of Z18 is x^543 and x^479 modulo the polynomial, bit-reversed. They
	// move the halves of a lane 512 bits forward.
	MOVL         $0x740eef02, AX
	MOVL         $0x9e4addf8, DX
	VPBROADCASTQ AX, Z18
	VPBROADCASTQ DX, Z17
	VPUNPCKLQDQ  Z17, Z18, Z18
	JMP          advance

fold:
	VPCLMULQDQ $0x00, Z18, Z16, Z17
	VPCLMULQDQ $0x11, Z18, Z16, Z16
	VPTERNLOGQ $0x96, (SI), Z17, Z16 // XOR of all three.

advance:
	ADDQ $64, SI
	CMPQ SI, DI
	JB   fold

	// The remaining block has the same CRC as the input.
	VMOVDQU64 Z16, (SP)
	XORL      AX, AX
	CRC32Q    (SP), AX
	CRC32Q    8(SP), AX
	CRC32Q    16(SP), AX
	CRC32Q    24(SP), AX
	CRC32Q    32(SP), AX
	CRC32Q    40(SP), AX
	CRC32Q    48(SP), AX
	CRC32Q    56(SP), AX
	MOVL      AX, ret+40(FP)
	RET
