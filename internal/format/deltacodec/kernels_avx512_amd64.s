//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Each function equals its portable namesake in kernels.go, on 16 values at
// a time. In all of them AX is the group, CX is the index of the current value,
// DX is group.count, Z31 is 1, and Z30 is the mask of a magnitude.

#define FIELD(offset) offset(AX)(CX*4)
#define FORMAT(offset) (group_format+offset)(AX)
#define CONVERSION(offset) (group_conversion+offset)(AX)

#define BROADCAST(source, z) \
	MOVL         source, R13; \
	VPBROADCASTD R13, z

#define START \
	MOVQ current+0(FP), AX;   \
	XORL CX, CX;              \
	MOVQ group_count(AX), DX; \
	BROADCAST($1, Z31);       \
	BROADCAST($(const_signBit-1), Z30)

#define REPEAT(label) \
	ADDQ $16, CX; \
	CMPQ CX, DX;  \
	JB   label;   \
	VZEROUPPER;   \
	RET

// COPY_SIGNS replaces the sign bits of z with those of source.
#define COPY_SIGNS(source, z) VPTERNLOGD $0xe4, Z30, source, z

// Z13 is the shift of a magnitude, Z12 is signFlip, Z11 is negativeFlip, and Z10 is the mask of a 16-bit value.
#define START_CONVERSION \
	START;                                                \
	MOVL         $31, BX;                                 \
	SUBL         FORMAT(elementFormat_exponentBits), BX;  \
	SUBL         FORMAT(elementFormat_mantissaBits), BX;  \
	VPBROADCASTD BX, Z13;                                 \
	VPBROADCASTD FORMAT(elementFormat_signFlip), Z12;     \
	VPBROADCASTD FORMAT(elementFormat_negativeFlip), Z11; \
	BROADCAST($(const_signBit+0x7fff), Z10);              \
	CMPQ         FORMAT(elementFormat_size), $2;          \
	JB           bytes;                                   \
	JA           doublewords

// FLIP_NEGATIVE applies negativeFlip to Z0.
#define FLIP_NEGATIVE \
	VPMOVD2M Z0, K1; \
	VPXORD   Z11, Z0, K1, Z0

// SHIFT_MAGNITUDES sets Z1 to Z0 after a shift instruction, with the signs of Z0.
#define SHIFT_MAGNITUDES(instruction) \
	VPANDD      Z30, Z0, Z1; \
	instruction Z13, Z1, Z1; \
	COPY_SIGNS(Z0, Z1)

// func loadValuesAVX512(current *group, dst *vector, elements []byte)
TEXT ·loadValuesAVX512(SB), NOSPLIT, $0-40
	MOVQ dst+8(FP), DI
	MOVQ elements_base+16(FP), SI
	START_CONVERSION

words:
	VPMOVSXWD (SI)(CX*2), Z0
	VPANDD    Z10, Z0, Z0
	VMOVDQU32 Z0, (DI)(CX*4)
	REPEAT(words)

bytes:
	VPMOVZXBD (SI)(CX*1), Z0
	VPSLLD    $24, Z0, Z0
	VPXORD    Z12, Z0, Z0
	FLIP_NEGATIVE
	SHIFT_MAGNITUDES(VPSRLVD)
	VMOVDQU32 Z1, (DI)(CX*4)
	REPEAT(bytes)

doublewords:
	VMOVDQU32 (SI)(CX*4), Z0
	SHIFT_MAGNITUDES(VPSRLVD)
	VMOVDQU32 Z1, (DI)(CX*4)
	REPEAT(doublewords)

// func storeValuesAVX512(current *group, elements []byte)
TEXT ·storeValuesAVX512(SB), NOSPLIT, $0-32
	MOVQ elements_base+8(FP), DI
	START_CONVERSION

words:
	VMOVDQU32  FIELD(group_values), Z0
	VPSRLD     $16, Z0, Z1
	VPTERNLOGD $0xe4, Z10, Z1, Z0      // Z0 where Z10 is set, and otherwise Z1
	VPMOVDW    Z0, (DI)(CX*2)
	REPEAT(words)

bytes:
	VMOVDQU32 FIELD(group_values), Z1
	VPSLLVD   Z13, Z1, Z0
	COPY_SIGNS(Z1, Z0)
	FLIP_NEGATIVE
	VPXORD    Z12, Z0, Z0
	VPSRLD    $24, Z0, Z0
	VPMOVDB   Z0, (DI)(CX*1)
	REPEAT(bytes)

doublewords:
	VMOVDQU32 FIELD(group_values), Z0
	SHIFT_MAGNITUDES(VPSLLVD)
	VMOVDQU32 Z1, (DI)(CX*4)
	REPEAT(doublewords)

// SPLIT_VALUES puts the values of field in Z0, their magnitudes in Z1, and their
// exponents less 1, at least 0, in Z2. Z13 is mantissaBits.
#define SPLIT_VALUES(field) \
	VMOVDQU32 FIELD(field), Z0; \
	VPANDD    Z30, Z0, Z1;      \
	VPSRLVD   Z13, Z1, Z2;      \
	VPSUBUSW  Z31, Z2, Z2

#define CONVERT_TO_FLOAT(field, result) \
	SPLIT_VALUES(field);   \
	VPADDD    Z12, Z2, Z3; \
	VPSLLVD   Z13, Z2, Z2; \
	VPSUBD    Z2, Z1, Z1;  \
	VCVTDQ2PS Z1, Z1;      \
	VPMAXSD   Z11, Z3, Z3; \
	VPMINSD   Z10, Z3, Z3; \
	VPSLLD    $23, Z3, Z3; \
	COPY_SIGNS(Z0, Z3);    \
	VMULPS    Z1, Z3, result

// ADD_HALVES adds both halves of a vector to eight sums, in the order of the portable kernel.
#define ADD_HALVES(z, y, sums) \
	VEXTRACTF32X8 $1, z, Y0;     \
	VADDPS        y, sums, sums; \
	VADDPS        Y0, sums, sums

// func sumDifferencesAVX512(current *group, exponentOffset int32)
TEXT ·sumDifferencesAVX512(SB), NOSPLIT, $0-12
	START
	VPBROADCASTD FORMAT(elementFormat_mantissaBits), Z13
	BROADCAST(exponentOffset+8(FP), Z12)
	VPADDD       Z31, Z12, Z12
	BROADCAST($const_minMeasuredExponent, Z11)
	BROADCAST($const_maxMeasuredExponent, Z10)
	VXORPS       Y9, Y9, Y9
	VXORPS       Y8, Y8, Y8
	VXORPS       Y7, Y7, Y7

loop:
	CONVERT_TO_FLOAT(group_base, Z5)
	CONVERT_TO_FLOAT(group_values, Z4)
	VSUBPS  Z5, Z4, Z4
	VMOVUPS Z4, FIELD(group_differences)
	VANDPS  Z30, Z4, Z4
	ADD_HALVES(Z4, Y4, Y9)
	VMULPS  Z4, Z4, Z4
	ADD_HALVES(Z4, Y4, Y8)
	VANDPS  Z30, Z5, Z5
	ADD_HALVES(Z5, Y5, Y7)
	ADDQ    $16, CX
	CMPQ    CX, DX
	JB      loop

	VMOVUPS Y9, (group_sums+differenceSums_absolute)(AX)
	VMOVUPS Y8, (group_sums+differenceSums_square)(AX)
	VMOVUPS Y7, (group_sums+differenceSums_baseAbsolute)(AX)
	VZEROUPPER
	RET

// func addDifferencesAVX512(current *group)
TEXT ·addDifferencesAVX512(SB), NOSPLIT, $0-8
	START
	VPBROADCASTD CONVERSION(floatConversion_shift), Z13
	VPBROADCASTD CONVERSION(floatConversion_bias), Z12
	VPBROADCASTD CONVERSION(floatConversion_maxMagnitude), Z11
	VPBROADCASTD CONVERSION(floatConversion_halfUnit), Z10
	VPSUBD       Z12, Z10, Z10
	BROADCAST($0x3f000000, Z9) // 0.5

loop:
	VMOVDQU32 FIELD(group_base), Z0
	VPANDD    Z30, Z0, Z1
	VPMINUD   Z11, Z1, Z1
	VPSLLVD   Z13, Z1, Z1
	VPADDD    Z12, Z1, Z1
	VSUBPS    Z12, Z1, Z2
	VADDPS    Z2, Z2, Z2
	VPMINUD   Z2, Z1, Z1
	COPY_SIGNS(Z0, Z1)
	VADDPS    FIELD(group_differences), Z1, Z0
	VPANDD    Z30, Z0, Z1
	VMULPS    Z9, Z1, Z2
	VADDPS    Z12, Z2, Z2
	VPMAXUD   Z2, Z1, Z1
	VPADDD    Z10, Z1, Z1
	VPSRLVD   Z13, Z1, Z1
	VPMINUD   Z11, Z1, Z1
	COPY_SIGNS(Z0, Z1)
	VMOVDQU32 Z1, FIELD(group_values)
	REPEAT(loop)

// Z13 is mantissaBits, Z12 is floorExponent less 1, Z11 is exceptionBin, and DI addresses exceptions.
#define START_BINS \
	START;                                                \
	VPBROADCASTD FORMAT(elementFormat_mantissaBits), Z13; \
	VPBROADCASTD group_floorExponent(AX), Z12;            \
	VPSUBD       Z31, Z12, Z12;                           \
	VPBROADCASTD group_exceptionBin(AX), Z11;             \
	LEAQ         group_exceptions(AX), DI

// COMPUTE_BINS sets Z0 to the signed bins, Z1 to the bins, Z2 to the excess
// exponents and Z4 to the raw bit counts.
#define COMPUTE_BINS(field) \
	SPLIT_VALUES(field); \
	VPMINUD Z12, Z2, Z3; \
	VPSUBD  Z3, Z2, Z2;  \
	VPSUBD  Z3, Z12, Z4; \
	VPSLLVD Z13, Z3, Z3; \
	VPSUBD  Z3, Z1, Z1;  \
	VPSRLVD Z4, Z1, Z1;  \
	VPSRAD  $31, Z0, Z0; \
	VPXORD  Z1, Z0, Z0

// MARK_EXCEPTIONS stores the raw bit counts in Z4 and the exceptions. K1 selects the other values.
#define MARK_EXCEPTIONS \
	VMOVDQU32.Z Z4, K1, Z4;                    \
	VMOVDQU32   Z4, FIELD(group_rawBitCounts); \
	KNOTW       K1, K1;                        \
	KMOVW       K1, (DI);                      \
	ADDQ        $2, DI

// GATHER loads Z3 from the table at R8, at the indexes in Z0.
#define GATHER \
	KXNORW     K0, K0, K1; \
	VPXORD     Z3, Z3, Z3; \
	VPGATHERDD (R8)(Z0*4), K1, Z3

// func predictBinsAVX512(current *group)
TEXT ·predictBinsAVX512(SB), NOSPLIT, $0-8
	START_BINS
	VPBROADCASTD group_topTable(AX), Z10

loop:
	COMPUTE_BINS(group_base)
	VMOVDQU32 Z0, FIELD(group_baseBins)
	VPSLLD    $2, Z2, Z2                // stepsPerOctave
	VPSUBUSW  Z2, Z10, Z2
	VMOVDQU32 Z2, FIELD(group_tables)
	REPEAT(loop)

// func computeCodesAVX512(current *group, tables *encodeTables)
TEXT ·computeCodesAVX512(SB), NOSPLIT, $0-16
	START_BINS
	MOVQ tables+8(FP), R8
	BROADCAST($const_escapeSymbol, Z10)
	BROADCAST($(const_symbolCount-1), Z9)

loop:
	COMPUTE_BINS(group_values)
	VPSUBD    FIELD(group_baseBins), Z0, Z0
	VPSUBD    Z10, Z0, Z0
	VPMINUD   Z9, Z0, Z0
	VPSLLD    $const_symbolBits, FIELD(group_tables), Z2
	VPADDD    Z2, Z0, Z0
	GATHER
	VMOVDQU32 Z3, FIELD(group_symbols)
	VPCMPUD   $2, Z30, Z3, K1                            // no signBit
	VPCMPUD   $4, Z11, Z1, K1, K1                        // and not exceptionBin
	MARK_EXCEPTIONS
	REPEAT(loop)

// func invertBinsAVX512(current *group)
TEXT ·invertBinsAVX512(SB), NOSPLIT, $0-8
	START_BINS
	BROADCAST($const_escapeSymbol, Z10)
	BROADCAST($31, Z9)
	VPSUBD Z13, Z9, Z9

loop:
	VMOVDQU32 FIELD(group_symbols), Z5
	VPADDD    FIELD(group_baseBins), Z5, Z0
	VPSRAD    $31, Z0, Z1
	VPXORD    Z0, Z1, Z1
	VPORD     Z31, Z1, Z4
	VPLZCNTD  Z4, Z4
	VPSUBUSW  Z9, Z4, Z4
	VPMINUD   Z12, Z4, Z4
	VPSUBD    Z4, Z12, Z2
	VPSLLVD   Z13, Z2, Z2
	VPSLLVD   Z4, Z1, Z3
	VPCMPUD   $4, Z10, Z5, K1               // not escapeSymbol
	VPCMPUD   $4, Z11, Z1, K1, K1           // and not exceptionBin
	VPADDD.Z  Z3, Z2, K1, Z2
	VPANDND   Z0, Z30, Z0
	VPORD     Z2, Z0, Z0
	VMOVDQU32 Z0, FIELD(group_values)
	MARK_EXCEPTIONS
	REPEAT(loop)

// The stream's states are in Z4 and Z5. DI is the stream, and SI is the address of its position.
#define START_STREAM \
	START;                               \
	MOVQ      stream_data(DI), SI;       \
	ADDQ      stream_position(DI), SI;   \
	VMOVDQU32 (stream_states+0)(DI), Z4; \
	VMOVDQU32 (stream_states+64)(DI), Z5

#define FINISH_STREAM \
	SUBQ      stream_data(DI), SI;        \
	MOVQ      SI, stream_position(DI);    \
	VMOVDQU32 Z4, (stream_states+0)(DI);  \
	VMOVDQU32 Z5, (stream_states+64)(DI); \
	VZEROUPPER;                           \
	RET

// POP_ALL applies step to each vector, from the first one to the last.
#define POP_ALL(step) \
loop:            \
	step(Z4);    \
	step(Z5);    \
	CMPQ CX, DX; \
	JB   loop;   \
	FINISH_STREAM

// PUSH_ALL applies step to each vector, from the last one to the first.
#define PUSH_ALL(step) \
	MOVQ  DX, CX; \
loop:             \
	step(Z5);     \
	step(Z4);     \
	TESTQ CX, CX; \
	JNZ   loop;   \
	FINISH_STREAM

// REFILL appends a word to each state below minState, which is in Z13. It reads 32 bytes.
#define REFILL(states) \
	VPCMPGTD    states, Z13, K1;    \
	VPMOVZXWD   (SI), Z1;           \
	KMOVW       K1, BX;             \
	POPCNTL     BX, BX;             \
	LEAQ        (SI)(BX*2), SI;     \
	VPEXPANDD.Z Z1, K1, Z1;         \
	VPSLLD      $16, states, K1, states; \
	VPORD       Z1, states, states

// SPILL moves the low word out of each state that K1 selects.
#define SPILL(states) \
	VPCOMPRESSD.Z states, K1, Z1; \
	VPMOVDW       Z1, Y1;         \
	KMOVW         K1, BX;         \
	POPCNTL       BX, BX;         \
	MOVL          $0xffff, R10;   \
	BZHIL         BX, R10, R10;   \
	KMOVW         R10, K2;        \
	ADDL          BX, BX;         \
	SUBQ          BX, SI;         \
	VMOVDQU16     Y1, K2, (SI);   \
	VPSRLD        $16, states, K1, states

// Z12 is the mask of a slot.
#define POP_SYMBOLS(states) \
	VPSLLD     $const_probabilityBits, FIELD(group_tables), Z0; \
	VPTERNLOGD $0xf8, Z12, states, Z0;                          \
	GATHER;                                                     \
	VPSRLD     $const_probabilityBits, states, states;          \
	VPANDD     Z12, Z3, Z0;                                     \
	VPMULLD    Z0, states, states;                              \
	VPSRLD     $12, Z3, Z0;                                     \
	VPANDD     Z12, Z0, Z0;                                     \
	VPADDD     Z0, states, states;                              \
	VPSRAD     $24, Z3, Z3;                                     \
	VMOVDQU32  Z3, FIELD(group_symbols);                        \
	REFILL(states);                                             \
	ADDQ       $16, CX

// func popSymbolsAVX512(current *group, s *stream, tables *decodeTables)
TEXT ·popSymbolsAVX512(SB), NOSPLIT, $0-24
	MOVQ s+8(FP), DI
	START_STREAM
	MOVQ tables+16(FP), R8
	BROADCAST($const_minState, Z13)
	BROADCAST($(const_slotCount-1), Z12)
	POP_ALL(POP_SYMBOLS)

// Z13 is the mask of a word, and Z12 that of a slot. The division is that of pushSymbolsAVX2.
#define PUSH_SYMBOLS(states) \
	SUBQ      $16, CX;                                          \
	VMOVDQU32 FIELD(group_symbols), Z3;                         \
	VPANDD    Z13, Z3, Z2;                                      \
	VPSLLD    $(const_stateBits-const_probabilityBits), Z2, Z0; \
	VPCMPUD   $2, states, Z0, K1;                               \
	SPILL(states);                                              \
	VCVTDQ2PS states, Z0;                                       \
	VCVTDQ2PS Z2, Z1;                                           \
	VDIVPS    Z1, Z0, Z0;                                       \
	VCVTPS2DQ Z0, Z0;                                           \
	VPMULLD   Z2, Z0, Z1;                                       \
	VPSUBD    Z1, states, states;                               \
	VPSRAD    $31, states, Z1;                                  \
	VPADDD    Z1, Z0, Z0;                                       \
	VPANDD    Z2, Z1, Z1;                                       \
	VPSRLD    $16, Z3, Z3;                                      \
	VPANDD    Z12, Z3, Z3;                                      \
	VPADDD    Z3, states, states;                               \
	VPADDD    Z1, states, states;                               \
	VPSLLD    $const_probabilityBits, Z0, Z0;                   \
	VPADDD    Z0, states, states

// func pushSymbolsAVX512(current *group, s *stream)
TEXT ·pushSymbolsAVX512(SB), NOSPLIT, $0-16
	MOVQ s+8(FP), DI
	START_STREAM
	BROADCAST($0xffff, Z13)
	BROADCAST($(const_slotCount-1), Z12)
	PUSH_ALL(PUSH_SYMBOLS)

// COUNT_PASS_BITS sets Z2 to the bit counts of this pass, and Z3 to their masks.
// Z12 is firstBit, and Z11 is rawPassBits.
#define COUNT_PASS_BITS \
	VMOVDQU32 FIELD(group_rawBitCounts), Z2; \
	VPSUBUSW  Z12, Z2, Z2;                   \
	VPMINUD   Z11, Z2, Z2;                   \
	VPSLLVD   Z2, Z31, Z3;                   \
	VPSUBD    Z31, Z3, Z3

#define POP_RAW_BITS(states) \
	COUNT_PASS_BITS;                       \
	VPANDD    states, Z3, Z3;              \
	VPSLLVD   Z12, Z3, Z3;                 \
	VPORD     FIELD(group_values), Z3, Z3; \
	VMOVDQU32 Z3, FIELD(group_values);     \
	VPSRLVD   Z2, states, states;          \
	REFILL(states);                        \
	ADDQ      $16, CX

// func popRawBitsAVX512(current *group, s *stream, firstBit uint32)
TEXT ·popRawBitsAVX512(SB), NOSPLIT, $0-20
	MOVQ s+8(FP), DI
	START_STREAM
	BROADCAST($const_minState, Z13)
	BROADCAST(firstBit+16(FP), Z12)
	BROADCAST($const_rawPassBits, Z11)
	POP_ALL(POP_RAW_BITS)

// Z30 is also the largest state.
#define PUSH_RAW_BITS(states) \
	SUBQ       $16, CX;                 \
	COUNT_PASS_BITS;                    \
	VPSRLVD    Z2, Z30, Z0;             \
	VPCMPGTD   Z0, states, K1;          \
	SPILL(states);                      \
	VMOVDQU32  FIELD(group_values), Z0; \
	VPSRLVD    Z12, Z0, Z0;             \
	VPSLLVD    Z2, states, states;      \
	VPTERNLOGD $0xf8, Z3, Z0, states

// func pushRawBitsAVX512(current *group, s *stream, firstBit uint32)
TEXT ·pushRawBitsAVX512(SB), NOSPLIT, $0-20
	MOVQ s+8(FP), DI
	START_STREAM
	BROADCAST(firstBit+16(FP), Z12)
	BROADCAST($const_rawPassBits, Z11)
	PUSH_ALL(PUSH_RAW_BITS)
