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

// START_SEARCH loads the searchTables of the group from the tableSet at R8. It puts their address
// in R9 and their edges in Z20 to Z29. The words of Z19, Z18 and Z17 are 3, 4 and groupTableCount.
#define START_SEARCH \
	MOVL         group_topTable(AX), R9;          \
	ANDL         $(const_stepsPerOctave-1), R9;   \
	IMUL3Q       $searchTables__size, R9, R9;     \
	LEAQ         tableSet_search(R8)(R9*1), R9;   \
	LOAD_EDGES(0, Z20, Z21);                      \
	LOAD_EDGES(128, Z22, Z23);                    \
	LOAD_EDGES(256, Z24, Z25);                    \
	LOAD_EDGES(384, Z26, Z27);                    \
	LOAD_EDGES(512, Z28, Z29);                    \
	BROADCAST($(3*0x10001), Z19);                 \
	BROADCAST($(4*0x10001), Z18);                 \
	BROADCAST($(const_groupTableCount*0x10001), Z17); \
	VMOVDQU32    ·evenWordIndexes(SB), Z16

#define LOAD_EDGES(offset, low, high) \
	VMOVDQU32 (searchTables_edges+offset)(R9), low; \
	VMOVDQU32 (searchTables_edges+offset+64)(R9), high

// SELECT_WORDS sets result to the words of low and high at indexes.
#define SELECT_WORDS(indexes, low, high, result) \
	VMOVDQA32 indexes, result; \
	VPERMI2W  high, low, result

// LOAD_TABLE_INDEXES sets the words of Z6 to the indexes in searchTables of 32 values.
#define LOAD_TABLE_INDEXES \
	VMOVDQU32 FIELD(group_tables), Z6;              \
	VPERMT2W  (group_tables+64)(AX)(CX*4), Z16, Z6; \
	VPADDW    Z19, Z6, Z6;                          \
	VPSRLW    $2, Z6, Z6

// WIDEN_WORDS extends the words of z, whose low half is y, into low and Z0.
#define WIDEN_WORDS(instruction, z, y, low) \
	VEXTRACTI32X8 $1, z, Y0; \
	instruction   y, low;    \
	instruction   Y0, Z0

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

// SUBTRACT_BINS sets differences to those of the bins, and marks the values of exceptionBin.
#define SUBTRACT_BINS(differences) \
	COMPUTE_BINS(group_values);                     \
	VPSUBD  FIELD(group_baseBins), Z0, differences; \
	VPCMPUD $4, Z11, Z1, K1;                        \
	MARK_EXCEPTIONS;                                \
	ADDQ    $16, CX

// GATHER_CODES stores the codes of differences, and also marks the escapes.
#define GATHER_CODES(differences) \
	VPSUBD    Z10, differences, Z0;                       \
	VPMINUD   Z9, Z0, Z0;                                 \
	VPSLLD    $const_symbolBits, FIELD(group_tables), Z2; \
	VPADDD    Z2, Z0, Z0;                                 \
	GATHER;                                               \
	VMOVDQU32 Z3, FIELD(group_symbols);                   \
	VPCMPUD   $2, Z30, Z3, K1;                            \
	KMOVW     (DI), K2;                                   \
	KANDNW    K1, K2, K1;                                 \
	VMOVDQU32 FIELD(group_rawBitCounts), Z4;              \
	MARK_EXCEPTIONS;                                      \
	ADDQ      $16, CX

// STEP_EDGES moves the words of Z2 and Z3 that K1 selects one difference further from 0.
#define STEP_EDGES(low, high) \
	SELECT_WORDS(Z6, low, high, Z0); \
	VMOVDQU16 Z3, K1, Z2;            \
	VMOVDQU16 Z0, K1, Z3

// func computeCodesAVX512(current *group, tables *tableSet)
TEXT ·computeCodesAVX512(SB), NOSPLIT, $0-16
	START_BINS
	MOVQ tables+8(FP), R8
	START_SEARCH
	ADDQ $tableSet_encode, R8
	BROADCAST($const_escapeSymbol, Z10)
	BROADCAST($(const_symbolCount-1), Z9)
	BROADCAST($15, Z14)

loop:
	LOAD_TABLE_INDEXES
	SUBTRACT_BINS(Z7)
	SUBTRACT_BINS(Z8)
	VPERMW searchTables_lastSlots(R9), Z6, Z15

	// Z2 becomes the slot after those of the negated magnitude, and Z3 the first.
	SELECT_WORDS(Z16, Z7, Z8, Z5)
	VPABSW    Z5, Z1
	VPSRLW    $2, Z1, Z0
	VPMULLW   Z17, Z0, Z0
	VPADDW    Z0, Z6, Z6
	VPANDD    Z19, Z1, Z1
	SELECT_WORDS(Z6, Z20, Z21, Z2)
	SELECT_WORDS(Z6, Z22, Z23, Z3)
	VPTESTMW  Z1, Z1, K1
	STEP_EDGES(Z24, Z25)
	VPADDW    Z1, Z1, Z0
	VPTESTMW  Z18, Z0, K1
	STEP_EDGES(Z26, Z27)
	VPCMPEQW  Z19, Z1, K1
	STEP_EDGES(Z28, Z29)

	VPABSD   Z7, Z0
	VPABSD   Z8, Z1
	VPMAXUD  Z0, Z1, Z0
	VPCMPUD  $6, Z14, Z0, K1 // above 15
	VPCMPEQW Z2, Z3, K2      // an escape
	KORTESTD K1, K2
	JNZ      gather

	// The slots of a positive difference mirror those of the negative one.
	VPSUBW     Z3, Z2, Z1
	VPTERNLOGD $0x55, Z15, Z15, Z15
	VPADDW     Z15, Z2, Z2
	VPABSW     Z2, Z2
	VPMOVW2M   Z5, K1
	VMOVDQU16  Z3, K1, Z2
	WIDEN_WORDS(VPMOVZXWD, Z2, Y2, Z2)
	VPSLLD     $16, Z2, Z2
	VPSLLD     $16, Z0, Z3
	WIDEN_WORDS(VPMOVZXWD, Z1, Y1, Z1)
	VPORD      Z1, Z2, Z2
	VPORD      Z0, Z3, Z3
	VMOVDQU32  Z2, (group_symbols-128)(AX)(CX*4)
	VMOVDQU32  Z3, (group_symbols-64)(AX)(CX*4)

next:
	CMPQ CX, DX
	JB   loop
	VZEROUPPER
	RET

gather:
	SUBQ $32, CX
	SUBQ $4, DI
	GATHER_CODES(Z7)
	GATHER_CODES(Z8)
	JMP  next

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

// PASS_PIVOT moves Z6 to the next quarter of the edges, and the differences in Z7 by
// -4, where the mirrored slots in Z1 are below the pivots at offset. Z9 is the first Z6.
#define PASS_PIVOT(offset) \
	VPERMW   (searchTables_pivots+offset)(R9), Z9, Z0; \
	VPCMPGTW Z1, Z0, K1;                               \
	VPADDW   Z17, Z6, K1, Z6;                          \
	VPSUBW   Z18, Z7, K1, Z7

#define SUBTRACT_EDGE(low, high, distances) \
	SELECT_WORDS(Z6, low, high, distances); \
	VPSUBW distances, Z1, distances

// PASS_EDGE keeps the distances from the nearest edges below and above Z1 in Z3 and Z2.
// Those from above are negative, and so the largest as unsigned words.
#define PASS_EDGE(low, high) \
	SUBTRACT_EDGE(low, high, Z0); \
	VPMINUW Z0, Z3, Z3;           \
	VPMAXUW Z0, Z2, Z2;           \
	VPSRAW  $15, Z0, Z0;          \
	VPADDW  Z0, Z7, Z7

#define ADVANCE_STATES(frequencies, offsets, states) \
	VPSRLD  $const_probabilityBits, states, states; \
	VPMULLD frequencies, states, states;            \
	VPADDD  offsets, states, states;                \
	REFILL(states)

// func popSymbolsAVX512(current *group, s *stream, tables *tableSet)
TEXT ·popSymbolsAVX512(SB), NOSPLIT, $0-24
	MOVQ s+8(FP), DI
	START_STREAM
	MOVQ tables+16(FP), R8
	BROADCAST($const_minState, Z13)
	BROADCAST($(const_slotCount-1), Z12)
	BROADCAST($((const_slotCount-1)*0x10001), Z11)
	START_SEARCH

loop:
	LOAD_TABLE_INDEXES
	VMOVDQA32 Z6, Z9

	// Z1 becomes the slots of the negative differences, and K3 selects those that were mirrored.
	SELECT_WORDS(Z16, Z4, Z5, Z1)
	VPANDD   Z11, Z1, Z1
	VPERMW   searchTables_lastSlots(R9), Z9, Z0
	VPSUBW   Z1, Z0, Z0
	VPCMPGTW Z0, Z1, K3
	VPMINSW  Z0, Z1, Z1

	VPXORD   Z7, Z7, Z7
	PASS_PIVOT(0)
	PASS_PIVOT(64)
	PASS_PIVOT(128)
	SUBTRACT_EDGE(Z28, Z29, Z3)
	VPMOVW2M Z3, K1
	KORTESTD K1, K1
	JNZ      gather
	SUBTRACT_EDGE(Z20, Z21, Z2)
	PASS_EDGE(Z22, Z23)
	PASS_EDGE(Z24, Z25)
	PASS_EDGE(Z26, Z27)

	VPSUBW     Z2, Z3, Z8
	VPTERNLOGD $0x55, Z2, Z2, Z2
	VMOVDQU16  Z2, K3, Z3
	VPABSW     Z7, K3, Z7
	WIDEN_WORDS(VPMOVSXWD, Z7, Y7, Z7)
	VMOVDQU32  Z7, FIELD(group_symbols)
	VMOVDQU32  Z0, (group_symbols+64)(AX)(CX*4)
	WIDEN_WORDS(VPMOVZXWD, Z8, Y8, Z8)
	VMOVDQA32  Z0, Z9
	WIDEN_WORDS(VPMOVZXWD, Z3, Y3, Z3)
	ADVANCE_STATES(Z8, Z3, Z4)
	ADVANCE_STATES(Z9, Z0, Z5)
	ADDQ       $32, CX

next:
	CMPQ CX, DX
	JB   loop
	FINISH_STREAM

gather:
	POP_SYMBOLS(Z4)
	POP_SYMBOLS(Z5)
	JMP next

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
