//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define BROADCAST_QUADWORD(value, x, y) \
	MOVQ         value, AX; \
	VMOVQ        AX, x;     \
	VPBROADCASTQ x, y

// CLASSIFY sets AX to the membership bits of the 32 symbols at SI.
#define CLASSIFY \
	VMOVDQU   (SI), Y0;    \
	VPXOR     Y0, Y12, Y1; \
	VPSRLW    $4, Y0, Y2;  \
	VPSHUFB   Y0, Y10, Y0; \
	VPSHUFB   Y1, Y11, Y1; \
	VPAND     Y2, Y13, Y2; \
	VPSHUFB   Y2, Y14, Y2; \
	VPOR      Y0, Y1, Y0;  \
	VPAND     Y0, Y2, Y0;  \
	VPCMPEQB  Y0, Y2, Y0;  \
	VPMOVMSKB Y0, AX

// func classifySymbolsAVX2(bitmap, symbols []byte, members *symbolSet) (oneCount int)
TEXT ·classifySymbolsAVX2(SB), NOSPLIT, $0-64
	MOVQ           bitmap_base+0(FP), DI
	MOVQ           symbols_base+24(FP), SI
	MOVQ           symbols_len+32(FP), CX
	MOVQ           members+48(FP), AX
	VBROADCASTI128 (AX), Y10
	VBROADCASTI128 16(AX), Y11
	BROADCAST_QUADWORD($0x8080808080808080, X12, Y12)
	BROADCAST_QUADWORD($0x0f0f0f0f0f0f0f0f, X13, Y13)
	BROADCAST_QUADWORD($0x8040201008040201, X14, Y14)
	XORL           DX, DX
	LEAQ           -32(SI)(CX*1), R8
	JMP            check
	PCALIGN $32

loop:
	CLASSIFY
	MOVL    AX, (DI)
	POPCNTL AX, AX
	ADDQ    AX, DX
	ADDQ    $32, SI
	ADDQ    $4, DI

check:
	CMPQ SI, R8
	JLE  loop

	CLASSIFY
	ANDL    $31, CX
	BZHIL   CX, AX, AX
	MOVL    AX, (DI)
	POPCNTL AX, AX
	ADDQ    AX, DX
	MOVQ    DX, oneCount+56(FP)
	VZEROUPPER
	RET

// In a partition or merge, CX rises from -len(bitmap) to 0, and 8*CX is the index of a symbol from the end.
// R8 points to the next one. R9+8*CX points to the next zero, so R9 falls by 1 for each one.
#define START_LOOP \
	LEAQ ·shuffles(SB), R10; \
	ADDQ CX, SI;             \
	LEAQ (DI)(CX*8), DI;     \
	LEAQ (R9)(CX*8), R9;     \
	NEGQ CX

DATA reversedIndexes<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reversedIndexes<>+8(SB)/8, $0x0001020304050607
GLOBL reversedIndexes<>(SB), RODATA|NOPTR, $16

// PARTITION_WORDS handles the remaining symbols, 16 at a time, and continues at done.
#define PARTITION_WORDS \
	TESTQ   CX, CX;                                    \
	JZ      done;                                      \
	VMOVDQU reversedIndexes<>(SB), X7;                 \
	LEAQ    (shuffleTables_partitionHigh+8)(R10), R11; \
	PCALIGN $32;                                       \
	loop:                                              \
	MOVWLZX (SI)(CX*1), DX;                            \
	MOVBLZX (SI)(CX*1), AX;                            \
	MOVBLZX 1(SI)(CX*1), BX;                           \
	POPCNTL DX, DX;                                    \
	SHLL    $4, AX;                                    \
	SHLL    $4, BX;                                    \
	VMOVDQU shuffleTables_partitionLow(R10)(AX*1), X0; \
	POPCNTL AX, AX;                                    \
	SUBQ    AX, BX;                                    \
	VPOR    (R11)(BX*1), X0, X0;                       \
	VMOVDQU (DI)(CX*8), X1;                            \
	VPSHUFB X0, X1, X1;                                \
	VMOVDQU X1, (R8);                                  \
	VPSHUFB X7, X1, X1;                                \
	VMOVDQU X1, (R9)(CX*8);                            \
	ADDQ    DX, R8;                                    \
	SUBQ    DX, R9;                                    \
	ADDQ    $2, CX;                                    \
	JNZ     loop

// func partitionSymbolsAVX2(symbols, ones, bitmap []byte)
TEXT ·partitionSymbolsAVX2(SB), NOSPLIT, $0-72
	MOVQ symbols_base+0(FP), DI
	MOVQ ones_base+24(FP), R8
	MOVQ bitmap_base+48(FP), SI
	MOVQ bitmap_len+56(FP), CX
	MOVQ DI, R9
	START_LOOP
	PARTITION_WORDS

done:
	RET

// func partitionSymbolsAVX512(symbols, ones, bitmap []byte)
TEXT ·partitionSymbolsAVX512(SB), NOSPLIT, $0-72
	MOVQ symbols_base+0(FP), DI
	MOVQ ones_base+24(FP), R8
	MOVQ bitmap_base+48(FP), SI
	MOVQ bitmap_len+56(FP), CX
	MOVQ DI, R9
	START_LOOP
	JMP  check

wide:
	MOVQ        (SI)(CX*1), DX
	KMOVQ       DX, K1
	KNOTQ       K1, K2
	POPCNTQ     DX, DX
	VMOVDQU8    (DI)(CX*8), Z0
	VMOVDQA64   Z0, Z1
	VPCOMPRESSB Z0, K1, Z0
	VPCOMPRESSB Z1, K2, Z1
	VMOVDQU8    Z0, (R8)
	VMOVDQU8    Z1, (R9)(CX*8)
	ADDQ        DX, R8
	SUBQ        DX, R9
	ADDQ        $8, CX

check:
	CMPQ CX, $-8
	JLE  wide
	VZEROUPPER
	PARTITION_WORDS

done:
	RET

// MERGE_WORDS handles the remaining symbols, 16 at a time, and continues at done.
#define MERGE_WORDS \
	TESTQ    CX, CX;                                     \
	JZ       done;                                       \
	VPCMPEQB X7, X7, X7;                                 \
	PCALIGN  $32;                                        \
	loop:                                                \
	MOVWLZX  (SI)(CX*1), DX;                             \
	MOVBLZX  (SI)(CX*1), AX;                             \
	MOVBLZX  1(SI)(CX*1), BX;                            \
	POPCNTL  DX, DX;                                     \
	ADDL     AX, AX;                                     \
	ADDL     BX, BX;                                     \
	VMOVDQU  shuffleTables_mergeLow(R10)(AX*8), X0;      \
	VPADDB   shuffleTables_mergeHigh(R10)(BX*8), X0, X0; \
	VMOVDQU  (R8), X1;                                   \
	VMOVDQU  (R9)(CX*8), X2;                             \
	VPSHUFB  X0, X1, X1;                                 \
	VPXOR    X0, X7, X0;                                 \
	VPSHUFB  X0, X2, X2;                                 \
	VPOR     X1, X2, X1;                                 \
	VMOVDQU  X1, (DI)(CX*8);                             \
	ADDQ     DX, R8;                                     \
	SUBQ     DX, R9;                                     \
	ADDQ     $2, CX;                                     \
	JNZ      loop

// func mergeSymbolsAVX2(symbols, zeros, ones, bitmap []byte) (oneCount int)
TEXT ·mergeSymbolsAVX2(SB), NOSPLIT, $0-104
	MOVQ symbols_base+0(FP), DI
	MOVQ zeros_base+24(FP), R9
	MOVQ ones_base+48(FP), R8
	MOVQ bitmap_base+72(FP), SI
	MOVQ bitmap_len+80(FP), CX
	START_LOOP
	MERGE_WORDS

done:
	SUBQ ones_base+48(FP), R8
	MOVQ R8, oneCount+96(FP)
	RET

// func mergeSymbolsAVX512(symbols, zeros, ones, bitmap []byte) (oneCount int)
TEXT ·mergeSymbolsAVX512(SB), NOSPLIT, $0-104
	MOVQ symbols_base+0(FP), DI
	MOVQ zeros_base+24(FP), R9
	MOVQ ones_base+48(FP), R8
	MOVQ bitmap_base+72(FP), SI
	MOVQ bitmap_len+80(FP), CX
	START_LOOP
	JMP  check

wide:
	MOVQ      (SI)(CX*1), DX
	KMOVQ     DX, K1
	KNOTQ     K1, K2
	POPCNTQ   DX, DX
	VMOVDQU8  (R8), Z0
	VMOVDQU8  (R9)(CX*8), Z1
	VPEXPANDB Z0, K1, Z0
	VPEXPANDB Z1, K2, Z0
	VMOVDQU8  Z0, (DI)(CX*8)
	ADDQ      DX, R8
	SUBQ      DX, R9
	ADDQ      $8, CX

check:
	CMPQ CX, $-8
	JLE  wide
	VZEROUPPER
	MERGE_WORDS

done:
	SUBQ ones_base+48(FP), R8
	MOVQ R8, oneCount+96(FP)
	RET

// SELECT_CONSTANTS sets Y0 to the 32 symbols whose bits are in AX and in each doubleword of Y0, and counts those bits.
#define SELECT_CONSTANTS \
	VPSHUFB   Y4, Y0, Y0;     \
	VPAND     Y5, Y0, Y0;     \
	VPCMPEQB  Y5, Y0, Y0;     \
	VPBLENDVB Y0, Y7, Y6, Y0; \
	POPCNTL   AX, AX;         \
	ADDQ      AX, DX

DATA bitmapByteIndexes<>+0(SB)/8, $0
DATA bitmapByteIndexes<>+8(SB)/8, $0x0101010101010101
DATA bitmapByteIndexes<>+16(SB)/8, $0x0202020202020202
DATA bitmapByteIndexes<>+24(SB)/8, $0x0303030303030303
GLOBL bitmapByteIndexes<>(SB), RODATA|NOPTR, $32

// func mergeConstantsAVX2(symbols, bitmap []byte, zero, one byte) (oneCount int)
TEXT ·mergeConstantsAVX2(SB), NOSPLIT, $0-64
	MOVQ         symbols_base+0(FP), DI
	MOVQ         bitmap_base+24(FP), SI
	MOVQ         bitmap_len+32(FP), CX
	VMOVDQU      bitmapByteIndexes<>(SB), Y4
	BROADCAST_QUADWORD($0x8040201008040201, X5, Y5)
	MOVBLZX      zero+48(FP), AX
	MOVBLZX      one+49(FP), BX
	VMOVD        AX, X6
	VMOVD        BX, X7
	VPBROADCASTB X6, Y6
	VPBROADCASTB X7, Y7
	XORL         DX, DX
	JMP          check

loop:
	MOVL         (SI), AX
	VPBROADCASTD (SI), Y0
	SELECT_CONSTANTS
	VMOVDQU      Y0, (DI)
	ADDQ         $4, SI
	ADDQ         $32, DI

check:
	SUBQ    $4, CX
	JGE     loop
	TESTQ   $2, CX
	JZ      done
	MOVWLZX (SI), AX
	VMOVD   AX, X0
	SELECT_CONSTANTS
	VMOVDQU X0, (DI)

done:
	MOVQ DX, oneCount+56(FP)
	VZEROUPPER
	RET

// func fillSymbolsAVX2(symbols []byte, value byte)
TEXT ·fillSymbolsAVX2(SB), NOSPLIT, $0-25
	MOVQ         symbols_base+0(FP), DI
	MOVQ         symbols_len+8(FP), CX
	MOVBLZX      value+24(FP), AX
	VMOVD        AX, X0
	VPBROADCASTB X0, Y0

	// The second store is aligned.
	VMOVDQU Y0, (DI)
	ADDQ    DI, CX
	ANDQ    $-32, DI
	JMP     next

loop:
	VMOVDQA Y0, (DI)

next:
	ADDQ $32, DI
	CMPQ DI, CX
	JB   loop
	VZEROUPPER
	RET
