//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Each function equals its portable namesake in kernels.go, on eight values at
// a time. In all of them AX is the group, CX is the index of the current value,
// DX is group.count, Y15 is 1, and Y14 is the mask of a magnitude.

#define FIELD(offset) offset(AX)(CX*4)
#define FORMAT(offset) (group_format+offset)(AX)

#define BROADCAST(source, x, y) \
	MOVL         source, R13; \
	VMOVD        R13, x;      \
	VPBROADCASTD x, y

#define START \
	MOVQ     current+0(FP), AX;   \
	XORL     CX, CX;              \
	MOVQ     group_count(AX), DX; \
	VPCMPEQD Y14, Y14, Y14;       \
	VPSRLD   $31, Y14, Y15;       \
	VPSRLD   $1, Y14, Y14

#define REPEAT(step, label) \
	ADDQ $step, CX; \
	CMPQ CX, DX;    \
	JB   label;     \
	VZEROUPPER;     \
	RET

// Y13 is the shift of a magnitude, Y12 is signFlip, and Y11 is negativeFlip.
#define START_CONVERSION \
	START;                                               \
	MOVL         $31, BX;                                \
	SUBL         FORMAT(elementFormat_exponentBits), BX; \
	SUBL         FORMAT(elementFormat_mantissaBits), BX; \
	BROADCAST(BX, X13, Y13);                             \
	VPBROADCASTD FORMAT(elementFormat_signFlip), Y12;    \
	VPBROADCASTD FORMAT(elementFormat_negativeFlip), Y11

// FLIP_NEGATIVE applies negativeFlip to Y0.
#define FLIP_NEGATIVE \
	VPSRAD $31, Y0, Y1; \
	VPAND  Y11, Y1, Y1; \
	VPXOR  Y1, Y0, Y0

// SHIFT_MAGNITUDES applies a shift instruction to Y0, and keeps its signs.
#define SHIFT_MAGNITUDES(instruction) \
	VPANDN      Y0, Y14, Y1; \
	VPAND       Y14, Y0, Y0; \
	instruction Y13, Y0, Y0; \
	VPAND       Y14, Y0, Y0; \
	VPOR        Y1, Y0, Y0

// func loadValuesAVX2(current *group, dst *vector, elements []byte)
TEXT ·loadValuesAVX2(SB), NOSPLIT, $0-40
	START_CONVERSION
	MOVQ dst+8(FP), DI
	MOVQ elements_base+16(FP), SI
	BROADCAST($(const_signBit+0x7fff), X10, Y10)
	CMPQ FORMAT(elementFormat_size), $2
	JB   bytes
	JA   doublewords

words:
	VPMOVSXWD (SI)(CX*2), Y0
	VPMOVSXWD 16(SI)(CX*2), Y1
	VPAND     Y10, Y0, Y0
	VPAND     Y10, Y1, Y1
	VMOVDQU   Y0, (DI)(CX*4)
	VMOVDQU   Y1, 32(DI)(CX*4)
	REPEAT(16, words)

bytes:
	VPMOVZXBD (SI)(CX*1), Y0
	VPSLLD    $24, Y0, Y0
	VPXOR     Y12, Y0, Y0
	FLIP_NEGATIVE
	SHIFT_MAGNITUDES(VPSRLVD)
	VMOVDQU   Y0, (DI)(CX*4)
	REPEAT(8, bytes)

doublewords:
	VMOVDQU (SI)(CX*4), Y0
	SHIFT_MAGNITUDES(VPSRLVD)
	VMOVDQU Y0, (DI)(CX*4)
	REPEAT(8, doublewords)

// PACK_WORDS narrows eight numbers below 65536 into the low half of their register.
#define PACK_WORDS(y) \
	VPACKUSDW y, y, y; \
	VPERMQ    $0x08, y, y

// NARROW_FLOATS replaces the values in y with 16-bit elements. Y10 is the mask of their magnitude.
#define NARROW_FLOATS(y) \
	VPANDN y, Y14, Y2;  \
	VPSRLD $16, Y2, Y2; \
	VPAND  Y10, y, y;   \
	VPOR   Y2, y, y

// func storeValuesAVX2(current *group, elements []byte)
TEXT ·storeValuesAVX2(SB), NOSPLIT, $0-32
	START_CONVERSION
	MOVQ   elements_base+8(FP), DI
	VPSRLD $16, Y14, Y10
	CMPQ   FORMAT(elementFormat_size), $2
	JB     bytes
	JA     doublewords

words:
	VMOVDQU   FIELD(group_values), Y0
	VMOVDQU   (group_values+32)(AX)(CX*4), Y1
	NARROW_FLOATS(Y0)
	NARROW_FLOATS(Y1)
	VPACKUSDW Y1, Y0, Y0
	VPERMQ    $0xd8, Y0, Y0
	VMOVDQU   Y0, (DI)(CX*2)
	REPEAT(16, words)

bytes:
	VMOVDQU   FIELD(group_values), Y0
	SHIFT_MAGNITUDES(VPSLLVD)
	FLIP_NEGATIVE
	VPXOR     Y12, Y0, Y0
	VPSRLD    $24, Y0, Y0
	PACK_WORDS(Y0)
	VPACKUSWB X0, X0, X0
	VMOVQ     X0, (DI)(CX*1)
	REPEAT(8, bytes)

doublewords:
	VMOVDQU FIELD(group_values), Y0
	SHIFT_MAGNITUDES(VPSLLVD)
	VMOVDQU Y0, (DI)(CX*4)
	REPEAT(8, doublewords)

// SPLIT_VALUES puts the magnitudes of Y0 in Y1, and their exponents, at least 1,
// in Y2. Y13 is mantissaBits.
#define SPLIT_VALUES \
	VPAND   Y14, Y0, Y1; \
	VPSRLVD Y13, Y1, Y2; \
	VPMAXUD Y15, Y2, Y2

// SUBTRACT_EXPONENT subtracts (exponent-1)<<mantissaBits from Y1, and overwrites exponent.
#define SUBTRACT_EXPONENT(exponent) \
	VPSUBD  Y15, exponent, exponent; \
	VPSLLVD Y13, exponent, exponent; \
	VPSUBD  exponent, Y1, Y1

#define CONVERT_TO_FLOAT(field, result) \
	VMOVDQU   FIELD(field), Y0; \
	SPLIT_VALUES;               \
	VPADDD    Y12, Y2, Y3;      \
	SUBTRACT_EXPONENT(Y2);      \
	VCVTDQ2PS Y1, Y1;           \
	VPMAXSD   Y11, Y3, Y3;      \
	VPMINSD   Y10, Y3, Y3;      \
	VPSLLD    $23, Y3, Y3;      \
	VPANDN    Y0, Y14, Y0;      \
	VPOR      Y0, Y3, Y3;       \
	VMULPS    Y1, Y3, result

// func sumDifferencesAVX2(current *group, exponentOffset int32)
TEXT ·sumDifferencesAVX2(SB), NOSPLIT, $0-12
	START
	VPBROADCASTD FORMAT(elementFormat_mantissaBits), Y13
	BROADCAST(exponentOffset+8(FP), X12, Y12)
	BROADCAST($const_minMeasuredExponent, X11, Y11)
	BROADCAST($const_maxMeasuredExponent, X10, Y10)
	VXORPS       Y9, Y9, Y9
	VXORPS       Y8, Y8, Y8
	VXORPS       Y7, Y7, Y7

loop:
	CONVERT_TO_FLOAT(group_base, Y5)
	CONVERT_TO_FLOAT(group_values, Y4)
	VSUBPS Y5, Y4, Y4
	VMOVUPS Y4, FIELD(group_differences)
	VANDPS Y14, Y4, Y4
	VADDPS Y4, Y9, Y9
	VMULPS Y4, Y4, Y4
	VADDPS Y4, Y8, Y8
	VANDPS Y14, Y5, Y5
	VADDPS Y5, Y7, Y7
	ADDQ   $8, CX
	CMPQ   CX, DX
	JB     loop

	VMOVUPS Y9, (group_sums+differenceSums_absolute)(AX)
	VMOVUPS Y8, (group_sums+differenceSums_square)(AX)
	VMOVUPS Y7, (group_sums+differenceSums_baseAbsolute)(AX)
	VZEROUPPER
	RET

// func addDifferencesAVX2(current *group)
TEXT ·addDifferencesAVX2(SB), NOSPLIT, $0-8
	START
	VPBROADCASTD (group_conversion+floatConversion_shift)(AX), Y13
	VPBROADCASTD (group_conversion+floatConversion_bias)(AX), Y12
	VPBROADCASTD (group_conversion+floatConversion_maxMagnitude)(AX), Y11
	VPBROADCASTD (group_conversion+floatConversion_halfUnit)(AX), Y10
	VPSUBD       Y12, Y10, Y10
	BROADCAST($0x3f000000, X9, Y9) // 0.5

loop:
	VMOVDQU FIELD(group_base), Y0
	VPAND   Y14, Y0, Y1
	VPMINUD Y11, Y1, Y1
	VPSLLVD Y13, Y1, Y1
	VPADDD  Y12, Y1, Y1
	VSUBPS  Y12, Y1, Y2
	VADDPS  Y2, Y2, Y2
	VPMINUD Y2, Y1, Y1
	VPANDN  Y0, Y14, Y0
	VPOR    Y1, Y0, Y0
	VADDPS  FIELD(group_differences), Y0, Y0
	VPAND   Y14, Y0, Y1
	VMULPS  Y9, Y1, Y2
	VADDPS  Y12, Y2, Y2
	VPMAXUD Y2, Y1, Y1
	VPADDD  Y10, Y1, Y1
	VPSRLVD Y13, Y1, Y1
	VPMINUD Y11, Y1, Y1
	VPANDN  Y0, Y14, Y0
	VPOR    Y1, Y0, Y0
	VMOVDQU Y0, FIELD(group_values)
	REPEAT(8, loop)

// Y13 is mantissaBits, Y12 is floorExponent, and Y11 is exceptionBin.
#define START_BINS \
	START;                                                \
	VPBROADCASTD FORMAT(elementFormat_mantissaBits), Y13; \
	VPBROADCASTD group_floorExponent(AX), Y12;            \
	VPBROADCASTD group_exceptionBin(AX), Y11

// COMPUTE_BINS sets Y0 to the signed bins, Y1 to the bins, Y2 to the excess
// exponents and Y4 to the raw bit counts.
#define COMPUTE_BINS(field) \
	VMOVDQU FIELD(field), Y0; \
	SPLIT_VALUES;             \
	VPMINUD Y12, Y2, Y3;      \
	VPSUBD  Y3, Y2, Y2;       \
	VPSUBD  Y3, Y12, Y4;      \
	SUBTRACT_EXPONENT(Y3);    \
	VPSRLVD Y4, Y1, Y1;       \
	VPSRAD  $31, Y0, Y0;      \
	VPXOR   Y1, Y0, Y0

// MARK_EXCEPTIONS stores the raw bit counts in Y4, and the mask of exceptions in Y1 at DI.
#define MARK_EXCEPTIONS \
	VPANDN    Y4, Y1, Y4;                    \
	VMOVDQU   Y4, FIELD(group_rawBitCounts); \
	VMOVMSKPS Y1, BX;                        \
	MOVB      BX, (DI);                      \
	INCQ      DI

// GATHER_PAIR loads the entries of two indexes on the stack into the even and the odd lanes of y.
#define GATHER_PAIR(offset, y) \
	MOVL         offset(SP), BX;      \
	MOVL         (offset+4)(SP), R10; \
	VPBROADCASTD (R8)(BX*4), y;       \
	VPBROADCASTD (R8)(R10*4), Y2;     \
	VPBLENDD     $0xaa, Y2, y, y

// GATHER loads Y3 from the table at R8, at the indexes in Y0. It overwrites Y0, Y2, Y8
// and 32 bytes of stack. VPGATHERDD is no faster on AMD Zen 5, and Intel's
// microcode against gather data sampling slows it down.
#define GATHER \
	VMOVDQU  Y0, (SP);          \
	GATHER_PAIR(0, Y3);         \
	GATHER_PAIR(8, Y0);         \
	VPBLENDD $0xcc, Y0, Y3, Y3; \
	GATHER_PAIR(16, Y8);        \
	GATHER_PAIR(24, Y0);        \
	VPBLENDD $0xcc, Y0, Y8, Y8; \
	VPBLENDD $0xf0, Y8, Y3, Y3

// func predictBinsAVX2(current *group)
TEXT ·predictBinsAVX2(SB), NOSPLIT, $0-8
	START_BINS
	VPBROADCASTD group_topTable(AX), Y10

loop:
	COMPUTE_BINS(group_base)
	VMOVDQU  Y0, FIELD(group_baseBins)
	VPSLLD   $2, Y2, Y2                // stepsPerOctave
	VPSUBUSW Y2, Y10, Y2
	VMOVDQU  Y2, FIELD(group_tables)
	REPEAT(8, loop)

// func computeCodesAVX2(current *group, tables *tableSet)
TEXT ·computeCodesAVX2(SB), NOSPLIT, $32-16
	START_BINS
	MOVQ tables+8(FP), R8
	ADDQ $tableSet_encode, R8
	LEAQ group_exceptions(AX), DI
	BROADCAST($const_escapeSymbol, X10, Y10)
	BROADCAST($(const_symbolCount-1), X9, Y9)

loop:
	COMPUTE_BINS(group_values)
	VPSUBD   FIELD(group_baseBins), Y0, Y0
	VPSUBD   Y10, Y0, Y0
	VPMINUD  Y9, Y0, Y0
	VMOVDQU  FIELD(group_tables), Y2
	VPSLLD   $const_symbolBits, Y2, Y2
	VPADDD   Y2, Y0, Y0
	GATHER
	VMOVDQU  Y3, FIELD(group_symbols)
	VPSRAD   $31, Y3, Y3
	VPCMPEQD Y11, Y1, Y1
	VPOR     Y3, Y1, Y1
	MARK_EXCEPTIONS
	REPEAT(8, loop)

// func invertBinsAVX2(current *group)
TEXT ·invertBinsAVX2(SB), NOSPLIT, $0-8
	START_BINS
	LEAQ   group_exceptions(AX), DI
	VPSUBD Y15, Y12, Y12
	BROADCAST($const_escapeSymbol, X10, Y10)
	BROADCAST($127, X9, Y9)
	VPADDD Y13, Y9, Y9

loop:
	VMOVDQU FIELD(group_symbols), Y5
	VPADDD  FIELD(group_baseBins), Y5, Y0
	VPSRAD  $31, Y0, Y1
	VPXOR   Y0, Y1, Y1

	// The exponent of a bin as a float32 is 126 plus its length. Rounding
	// affects only bins that are too long to have raw bits.
	VPOR      Y15, Y1, Y4
	VCVTDQ2PS Y4, Y4
	VPSRLD    $23, Y4, Y4
	VPSUBUSW  Y4, Y9, Y4
	VPMINUD   Y12, Y4, Y4

	VPSUBD   Y4, Y12, Y2
	VPSLLVD  Y13, Y2, Y2
	VPSLLVD  Y4, Y1, Y3
	VPADDD   Y3, Y2, Y2
	VPCMPEQD Y11, Y1, Y1
	VPCMPEQD Y10, Y5, Y5
	VPOR     Y5, Y1, Y1
	VPANDN   Y2, Y1, Y2
	VPANDN   Y0, Y14, Y0
	VPOR     Y2, Y0, Y0
	VMOVDQU  Y0, FIELD(group_values)
	MARK_EXCEPTIONS
	REPEAT(8, loop)

// The stream's states are in Y4 to Y7. DI is the stream, SI is the address of
// its position, R9 is the table of shuffles, and Y10 is 16.
#define START_STREAM(shuffles) \
	START;                              \
	VPSLLD  $4, Y15, Y10;               \
	MOVQ    stream_data(DI), SI;        \
	ADDQ    stream_position(DI), SI;    \
	LEAQ    shuffles(SB), R9;           \
	VMOVDQU (stream_states+0)(DI), Y4;  \
	VMOVDQU (stream_states+32)(DI), Y5; \
	VMOVDQU (stream_states+64)(DI), Y6; \
	VMOVDQU (stream_states+96)(DI), Y7

#define FINISH_STREAM \
	SUBQ    stream_data(DI), SI;        \
	MOVQ    SI, stream_position(DI);    \
	VMOVDQU Y4, (stream_states+0)(DI);  \
	VMOVDQU Y5, (stream_states+32)(DI); \
	VMOVDQU Y6, (stream_states+64)(DI); \
	VMOVDQU Y7, (stream_states+96)(DI); \
	VZEROUPPER;                         \
	RET

// POP_ALL applies step to each vector, from the first one to the last.
#define POP_ALL(step) \
loop:                       \
	step(Y4);               \
	step(Y5);               \
	step(Y6);               \
	step(Y7);               \
	CMPQ CX, DX;            \
	JB   loop;              \
	FINISH_STREAM

// PUSH_ALL applies step to each vector, from the last one to the first.
#define PUSH_ALL(step) \
	MOVQ  DX, CX;  \
loop:              \
	step(Y7);      \
	step(Y6);      \
	step(Y5);      \
	step(Y4);      \
	TESTQ CX, CX;  \
	JNZ   loop;    \
	FINISH_STREAM

// REFILL appends a word to each state below minState, which is in Y13. It reads 16 bytes.
#define REFILL(states) \
	VPCMPGTD       states, Y13, Y0;    \
	VMOVMSKPS      Y0, BX;             \
	VBROADCASTI128 (SI), Y1;           \
	POPCNTL        BX, R10;            \
	LEAQ           (SI)(R10*2), SI;    \
	SHLL           $5, BX;             \
	VPSHUFB        (R9)(BX*1), Y1, Y1; \
	VPAND          Y10, Y0, Y0;        \
	VPSLLVD        Y0, states, states; \
	VPOR           Y1, states, states

// SPILL moves the low word out of each state that the mask in Y0 selects. Y13
// is the mask of a word. It writes 16 bytes.
#define SPILL(states) \
	VMOVMSKPS Y0, BX;             \
	VPAND     Y13, states, Y1;    \
	PACK_WORDS(Y1);               \
	POPCNTL   BX, R10;            \
	SHLL      $4, BX;             \
	VPSHUFB   (R9)(BX*1), X1, X1; \
	VMOVDQU   X1, -16(SI);        \
	ADDL      R10, R10;           \
	SUBQ      R10, SI;            \
	VPAND     Y10, Y0, Y0;        \
	VPSRLVD   Y0, states, states

// Y12 is the mask of a slot.
#define POP_SYMBOLS(states) \
	VMOVDQU FIELD(group_tables), Y0;                \
	VPSLLD  $const_probabilityBits, Y0, Y0;         \
	VPAND   Y12, states, Y1;                        \
	VPOR    Y1, Y0, Y0;                             \
	GATHER;                                         \
	VPSRLD  $const_probabilityBits, states, states; \
	VPAND   Y12, Y3, Y0;                            \
	VPMULLD Y0, states, states;                     \
	VPSRLD  $12, Y3, Y0;                            \
	VPAND   Y12, Y0, Y0;                            \
	VPADDD  Y0, states, states;                     \
	VPSRAD  $24, Y3, Y3;                            \
	VMOVDQU Y3, FIELD(group_symbols);               \
	REFILL(states);                                 \
	ADDQ    $8, CX

// func popSymbolsAVX2(current *group, s *stream, tables *tableSet)
TEXT ·popSymbolsAVX2(SB), NOSPLIT, $32-24
	MOVQ s+8(FP), DI
	START_STREAM(·refillShuffles)
	MOVQ tables+16(FP), R8
	BROADCAST($const_minState, X13, Y13)
	BROADCAST($(const_slotCount-1), X12, Y12)
	POP_ALL(POP_SYMBOLS)

// Y12 is the mask of a slot. A quotient is below 2^19, so its nearest float32
// rounds to it or to the next integer, which a negative remainder reveals.
#define PUSH_SYMBOLS(states) \
	SUBQ      $8, CX;                                                  \
	VMOVDQU   FIELD(group_symbols), Y3;                                \
	VPAND     Y13, Y3, Y2;                                             \
	VPSLLD    $(const_stateBits-const_probabilityBits), Y2, Y0;        \
	VPSUBD    Y15, Y0, Y0;                                             \
	VPCMPGTD  Y0, states, Y0;                                          \
	SPILL(states);                                                     \
	VCVTDQ2PS states, Y0;                                              \
	VCVTDQ2PS Y2, Y1;                                                  \
	VDIVPS    Y1, Y0, Y0;                                              \
	VCVTPS2DQ Y0, Y0;                                                  \
	VPMULLD   Y2, Y0, Y1;                                              \
	VPSUBD    Y1, states, states;                                      \
	VPSRAD    $31, states, Y1;                                         \
	VPADDD    Y1, Y0, Y0;                                              \
	VPAND     Y2, Y1, Y1;                                              \
	VPADDD    Y1, states, states;                                      \
	VPSRLD    $16, Y3, Y3;                                             \
	VPAND     Y12, Y3, Y3;                                             \
	VPADDD    Y3, states, states;                                      \
	VPSLLD    $const_probabilityBits, Y0, Y0;                          \
	VPADDD    Y0, states, states

// func pushSymbolsAVX2(current *group, s *stream)
TEXT ·pushSymbolsAVX2(SB), NOSPLIT, $0-16
	MOVQ s+8(FP), DI
	START_STREAM(·spillShuffles)
	BROADCAST($0xffff, X13, Y13)
	BROADCAST($(const_slotCount-1), X12, Y12)
	PUSH_ALL(PUSH_SYMBOLS)

// COUNT_PASS_BITS sets Y2 to the bit counts of this pass, and Y3 to their masks.
// Y12 is firstBit, and Y11 is rawPassBits.
#define COUNT_PASS_BITS \
	VMOVDQU  FIELD(group_rawBitCounts), Y2; \
	VPSUBUSW Y12, Y2, Y2;                   \
	VPMINUD  Y11, Y2, Y2;                   \
	VPSLLVD  Y2, Y15, Y3;                   \
	VPSUBD   Y15, Y3, Y3

#define POP_RAW_BITS(states) \
	COUNT_PASS_BITS;                     \
	VPAND   states, Y3, Y3;              \
	VPSLLVD Y12, Y3, Y3;                 \
	VPOR    FIELD(group_values), Y3, Y3; \
	VMOVDQU Y3, FIELD(group_values);     \
	VPSRLVD Y2, states, states;          \
	REFILL(states);                      \
	ADDQ    $8, CX

// func popRawBitsAVX2(current *group, s *stream, firstBit uint32)
TEXT ·popRawBitsAVX2(SB), NOSPLIT, $0-20
	MOVQ s+8(FP), DI
	START_STREAM(·refillShuffles)
	BROADCAST($const_minState, X13, Y13)
	BROADCAST(firstBit+16(FP), X12, Y12)
	BROADCAST($const_rawPassBits, X11, Y11)
	POP_ALL(POP_RAW_BITS)

// Y14 is also the largest state.
#define PUSH_RAW_BITS(states) \
	SUBQ     $8, CX;                  \
	COUNT_PASS_BITS;                  \
	VPSRLVD  Y2, Y14, Y0;             \
	VPCMPGTD Y0, states, Y0;          \
	SPILL(states);                    \
	VMOVDQU  FIELD(group_values), Y0; \
	VPSRLVD  Y12, Y0, Y0;             \
	VPAND    Y3, Y0, Y0;              \
	VPSLLVD  Y2, states, states;      \
	VPOR     Y0, states, states

// func pushRawBitsAVX2(current *group, s *stream, firstBit uint32)
TEXT ·pushRawBitsAVX2(SB), NOSPLIT, $0-20
	MOVQ s+8(FP), DI
	START_STREAM(·spillShuffles)
	BROADCAST($0xffff, X13, Y13)
	BROADCAST(firstBit+16(FP), X12, Y12)
	BROADCAST($const_rawPassBits, X11, Y11)
	PUSH_ALL(PUSH_RAW_BITS)

// func markChangesAVX2(bitmap []uint64, block, base []byte)
TEXT ·markChangesAVX2(SB), NOSPLIT, $0-72
	MOVQ bitmap_base+0(FP), DI
	MOVQ bitmap_len+8(FP), CX
	MOVQ block_base+24(FP), SI
	MOVQ base_base+48(FP), DX
	ADDQ CX, CX                // Each iteration fills half a word.
	JZ   done

loop:
	VMOVDQU   (SI), Y0
	VPCMPEQB  (DX), Y0, Y0
	VPMOVMSKB Y0, AX
	NOTL      AX
	MOVL      AX, (DI)
	ADDQ      $32, SI
	ADDQ      $32, DX
	ADDQ      $4, DI
	DECQ      CX
	JNZ       loop

done:
	VZEROUPPER
	RET
