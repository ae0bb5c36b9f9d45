//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// The VPSHUFB operand that reverses the bytes of a block.
DATA reversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reversal<>+8(SB)/8, $0x0001020304050607
GLOBL reversal<>(SB), RODATA|NOPTR, $16

DATA reduction<>+0(SB)/8, $const_reductionConstant
GLOBL reduction<>(SB), RODATA|NOPTR, $16

// EXPAND_KEY derives round key index from its predecessor in X0.
#define EXPAND_KEY(index, roundConstant) \
	VAESKEYGENASSIST $roundConstant, X0, X1; \
	VPSHUFD $0xff, X1, X1; \
	VPSLLDQ $4, X0, X2; \
	VPXOR X2, X0, X0; \
	VPSLLDQ $8, X0, X2; \
	VPXOR X2, X0, X0; \
	VPXOR X1, X0, X0; \
	VMOVDQU X0, (message_roundKeys+16*index)(AX)

// func expandKey(m *message)
TEXT ·expandKey(SB), NOSPLIT, $0-8
	MOVQ    m+0(FP), AX
	VMOVDQU message_roundKeys(AX), X0
	EXPAND_KEY(1, 0x01)
	EXPAND_KEY(2, 0x02)
	EXPAND_KEY(3, 0x04)
	EXPAND_KEY(4, 0x08)
	EXPAND_KEY(5, 0x10)
	EXPAND_KEY(6, 0x20)
	EXPAND_KEY(7, 0x40)
	EXPAND_KEY(8, 0x80)
	EXPAND_KEY(9, 0x1b)
	EXPAND_KEY(10, 0x36)
	RET

// The next macros serve both vector sizes, which define the registers' names, VECTOR_SIZE, MOVE, XOR, BROADCAST
// and FOLD_LANES. AX is the message, BX hashed, DI destination, SI source, CX their length and DX the chunk's offset.

#define LOAD_HASH_STATE \
	BROADCAST reversal<>(SB), REVERSAL; \
	VMOVDQU message_sum(AX), X15; \
	XORQ DX, DX

#define LOAD_HASHED(index) \
	MOVE (index*VECTOR_SIZE)(BX)(DX*1), DATA; \
	VPSHUFB REVERSAL, DATA, DATA

// MULTIPLY_FIRST adds SUM to the chunk's first vector, and sets LOW, MIDDLE and SUM to its three Karatsuba products.
#define MULTIPLY_FIRST \
	LOAD_HASHED(0); \
	XOR SUM, DATA, DATA; \
	VPCLMULQDQ $0x00, message_powers(AX), DATA, LOW; \
	VPCLMULQDQ $0x11, message_powers(AX), DATA, SUM; \
	VPSHUFD $0x4e, DATA, PRODUCT; \
	XOR PRODUCT, DATA, DATA; \
	VPCLMULQDQ $0x00, message_foldedPowers(AX), DATA, MIDDLE

// MULTIPLY adds the products of the vector at index.
#define MULTIPLY(index) \
	LOAD_HASHED(index); \
	VPCLMULQDQ $0x00, (message_powers+index*VECTOR_SIZE)(AX), DATA, PRODUCT; \
	XOR PRODUCT, LOW, LOW; \
	VPCLMULQDQ $0x11, (message_powers+index*VECTOR_SIZE)(AX), DATA, PRODUCT; \
	XOR PRODUCT, SUM, SUM; \
	VPSHUFD $0x4e, DATA, PRODUCT; \
	XOR PRODUCT, DATA, DATA; \
	VPCLMULQDQ $0x00, (message_foldedPowers+index*VECTOR_SIZE)(AX), DATA, PRODUCT; \
	XOR PRODUCT, MIDDLE, MIDDLE

// REDUCE_WORD is one Montgomery step: it cancels the low word of lower, and adds the rest to higher. DATA holds the constant.
#define REDUCE_WORD(lower, higher) \
	VPCLMULQDQ $0x00, DATA, lower, PRODUCT; \
	VPSHUFD $0x4e, lower, lower; \
	XOR lower, higher, higher; \
	XOR PRODUCT, higher, higher

// REDUCE leaves the new sum in the first lane of SUM, and zero in the others.
#define REDUCE \
	XOR LOW, MIDDLE, MIDDLE; \
	XOR SUM, MIDDLE, MIDDLE; \
	BROADCAST reduction<>(SB), DATA; \
	REDUCE_WORD(LOW, MIDDLE); \
	REDUCE_WORD(MIDDLE, SUM); \
	FOLD_LANES

#define HASH_CHUNK \
	MULTIPLY_FIRST; \
	MULTIPLY(1); \
	MULTIPLY(2); \
	MULTIPLY(3); \
	MULTIPLY(4); \
	MULTIPLY(5); \
	MULTIPLY(6); \
	MULTIPLY(7); \
	REDUCE; \
	ADDQ $(const_chunkVectorCount*VECTOR_SIZE), DX

// TAKE_COUNTERS expects the counter step in KEY.
#define TAKE_COUNTERS(state) \
	VPSHUFB REVERSAL, COUNTERS, state; \
	VPADDD KEY, COUNTERS, COUNTERS

#define APPLY_ROUND(instruction, index) \
	BROADCAST (message_roundKeys+16*index)(AX), KEY; \
	instruction KEY, STATE0, STATE0; \
	instruction KEY, STATE1, STATE1; \
	instruction KEY, STATE2, STATE2; \
	instruction KEY, STATE3, STATE3; \
	instruction KEY, STATE4, STATE4; \
	instruction KEY, STATE5, STATE5; \
	instruction KEY, STATE6, STATE6; \
	instruction KEY, STATE7, STATE7

#define STORE_OUTPUT(index, state) \
	XOR (index*VECTOR_SIZE)(SI)(DX*1), state, state; \
	MOVE state, (index*VECTOR_SIZE)(DI)(DX*1)

// CRYPT_CHUNK alternates rounds and multiplications, which use different execution units.
#define CRYPT_CHUNK \
	BROADCAST message_counterStep(AX), KEY; \
	TAKE_COUNTERS(STATE0); TAKE_COUNTERS(STATE1); TAKE_COUNTERS(STATE2); TAKE_COUNTERS(STATE3); \
	TAKE_COUNTERS(STATE4); TAKE_COUNTERS(STATE5); TAKE_COUNTERS(STATE6); TAKE_COUNTERS(STATE7); \
	APPLY_ROUND(XOR, 0); \
	APPLY_ROUND(VAESENC, 1); MULTIPLY_FIRST; \
	APPLY_ROUND(VAESENC, 2); MULTIPLY(1); \
	APPLY_ROUND(VAESENC, 3); MULTIPLY(2); \
	APPLY_ROUND(VAESENC, 4); MULTIPLY(3); \
	APPLY_ROUND(VAESENC, 5); MULTIPLY(4); \
	APPLY_ROUND(VAESENC, 6); MULTIPLY(5); \
	APPLY_ROUND(VAESENC, 7); MULTIPLY(6); \
	APPLY_ROUND(VAESENC, 8); MULTIPLY(7); \
	APPLY_ROUND(VAESENC, 9); REDUCE; \
	APPLY_ROUND(VAESENCLAST, 10); \
	STORE_OUTPUT(0, STATE0); STORE_OUTPUT(1, STATE1); STORE_OUTPUT(2, STATE2); STORE_OUTPUT(3, STATE3); \
	STORE_OUTPUT(4, STATE4); STORE_OUTPUT(5, STATE5); STORE_OUTPUT(6, STATE6); STORE_OUTPUT(7, STATE7); \
	ADDQ $(const_chunkVectorCount*VECTOR_SIZE), DX

#define STATE0 Y0
#define STATE1 Y1
#define STATE2 Y2
#define STATE3 Y3
#define STATE4 Y4
#define STATE5 Y5
#define STATE6 Y6
#define STATE7 Y7
#define KEY Y8
#define COUNTERS Y9
#define REVERSAL Y10
#define DATA Y11
#define PRODUCT Y12
#define LOW Y13
#define MIDDLE Y14
#define SUM Y15
#define VECTOR_SIZE 32
#define MOVE VMOVDQU
#define XOR VPXOR
#define BROADCAST VBROADCASTI128
#define FOLD_LANES \
	VEXTRACTI128 $1, Y15, X12; \
	VPXOR X12, X15, X15

// func hashChunksAVX2(m *message, hashed []byte)
TEXT ·hashChunksAVX2(SB), NOSPLIT, $0-32
	MOVQ m+0(FP), AX
	MOVQ hashed_base+8(FP), BX
	MOVQ hashed_len+16(FP), CX
	LOAD_HASH_STATE
	JMP  check

loop:
	HASH_CHUNK

check:
	CMPQ    DX, CX
	JB      loop
	VMOVDQU X15, message_sum(AX)
	VZEROUPPER
	RET

// func cryptChunksAVX2(m *message, hashed, destination, source []byte)
TEXT ·cryptChunksAVX2(SB), NOSPLIT, $0-80
	MOVQ m+0(FP), AX
	MOVQ hashed_base+8(FP), BX
	MOVQ hashed_len+16(FP), CX
	MOVQ destination_base+32(FP), DI
	MOVQ source_base+56(FP), SI
	MOVE message_counters(AX), COUNTERS
	LOAD_HASH_STATE
	JMP  check

loop:
	CRYPT_CHUNK

check:
	CMPQ    DX, CX
	JB      loop
	MOVE    COUNTERS, message_counters(AX)
	VMOVDQU X15, message_sum(AX)
	VZEROUPPER
	RET

#undef STATE0
#undef STATE1
#undef STATE2
#undef STATE3
#undef STATE4
#undef STATE5
#undef STATE6
#undef STATE7
#undef KEY
#undef COUNTERS
#undef REVERSAL
#undef DATA
#undef PRODUCT
#undef LOW
#undef MIDDLE
#undef SUM
#undef VECTOR_SIZE
#undef MOVE
#undef XOR
#undef BROADCAST
#undef FOLD_LANES

#define STATE0 Z0
#define STATE1 Z1
#define STATE2 Z2
#define STATE3 Z3
#define STATE4 Z4
#define STATE5 Z5
#define STATE6 Z6
#define STATE7 Z7
#define KEY Z8
#define COUNTERS Z9
#define REVERSAL Z10
#define DATA Z11
#define PRODUCT Z12
#define LOW Z13
#define MIDDLE Z14
#define SUM Z15
#define VECTOR_SIZE 64
#define MOVE VMOVDQU64
#define XOR VPXORQ
#define BROADCAST VBROADCASTI32X4
#define FOLD_LANES \
	VEXTRACTI64X4 $1, Z15, Y12; \
	VPXOR Y12, Y15, Y15; \
	VEXTRACTI128 $1, Y15, X12; \
	VPXOR X12, X15, X15

// func hashChunksAVX512(m *message, hashed []byte)
TEXT ·hashChunksAVX512(SB), NOSPLIT, $0-32
	MOVQ m+0(FP), AX
	MOVQ hashed_base+8(FP), BX
	MOVQ hashed_len+16(FP), CX
	LOAD_HASH_STATE
	JMP  check

loop:
	HASH_CHUNK

check:
	CMPQ    DX, CX
	JB      loop
	VMOVDQU X15, message_sum(AX)
	VZEROUPPER
	RET

// func cryptChunksAVX512(m *message, hashed, destination, source []byte)
TEXT ·cryptChunksAVX512(SB), NOSPLIT, $0-80
	MOVQ m+0(FP), AX
	MOVQ hashed_base+8(FP), BX
	MOVQ hashed_len+16(FP), CX
	MOVQ destination_base+32(FP), DI
	MOVQ source_base+56(FP), SI
	MOVE message_counters(AX), COUNTERS
	LOAD_HASH_STATE
	JMP  check

loop:
	CRYPT_CHUNK

check:
	CMPQ    DX, CX
	JB      loop
	MOVE    COUNTERS, message_counters(AX)
	VMOVDQU X15, message_sum(AX)
	VZEROUPPER
	RET
