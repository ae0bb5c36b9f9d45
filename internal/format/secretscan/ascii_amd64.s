//go:build !purego

#include "textflag.h"

// TEST_RUNS sets each 32-bit lane of result to the high bits of the 12 bytes that start at it.
#define TEST_RUNS(offset, result) \
	VMOVDQU offset(SI)(AX*1), result;               \
	VPOR    (offset+4)(SI)(AX*1), result, result;   \
	VPOR    (offset+8)(SI)(AX*1), result, result;   \
	VPAND   Y15, result, result

// func skipNonASCIIAVX2(data []byte) int
TEXT ·skipNonASCIIAVX2(SB), NOSPLIT, $0-32
	MOVQ         data_base+0(FP), SI
	MOVQ         data_len+8(FP), CX
	SUBQ         $(128+8), CX
	XORQ         AX, AX
	MOVL         $0x80808080, DX
	VMOVD        DX, X0
	VPBROADCASTD X0, Y15
	VPXOR        Y14, Y14, Y14

loop:
	CMPQ AX, CX
	JGT  done
	TEST_RUNS(0, Y0)
	TEST_RUNS(32, Y1)
	TEST_RUNS(64, Y2)
	TEST_RUNS(96, Y3)
	VPMINUD   Y1, Y0, Y0
	VPMINUD   Y3, Y2, Y2
	VPMINUD   Y2, Y0, Y0
	VPCMPEQD  Y14, Y0, Y0
	VPMOVMSKB Y0, DX
	TESTL     DX, DX
	JNZ       done
	ADDQ      $128, AX
	JMP       loop

done:
	VZEROUPPER
	MOVQ AX, ret+24(FP)
	RET
