//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// kernels.go defines each function. R8 points to the group, and CX is an offset within it.

#define VECTOR(name, low, high) \
DATA name+0(SB)/8, $low; \
DATA name+8(SB)/8, $high; \
DATA name+16(SB)/8, $low; \
DATA name+24(SB)/8, $high; \
GLOBL name(SB), RODATA|NOPTR, $32

#define WORDS(name, value) VECTOR(name, (value*0x0001000100010001), (value*0x0001000100010001))

WORDS(one<>, 1)
WORDS(thirteen<>, 13)
WORDS(fifteen<>, 15)
WORDS(magnitudeMask<>, 0x7fff)
WORDS(maxDifference<>, const_maxDifference)
WORDS(literal<>, const_symbolLiteral)
WORDS(unchanged<>, 0xff80)
WORDS(byteOnes<>, 0x0101)
WORDS(highIndexOffset<>, 0x0800)
WORDS(implicitBitBF16<>, 0x80)
WORDS(implicitBitFP16<>, 0x400)

// These are VPSHUFB tables.
VECTOR(duplicateLowBytes<>, 0x0606040402020000, 0x0e0e0c0c0a0a0808)
VECTOR(evenThenOddWords<>, 0x0d0c090805040100, 0x0f0e0b0a07060302)
VECTOR(risingPowers<>, 0x8040201008040201, 0)
VECTOR(fallingPowers<>, 0, 0x0102040810204080)

// A nonzero nibble of a bin maps to the bin's bit length plus 2.
VECTOR(lowLengths<>, 0x0505050504040300, 0x0606060606060606)
VECTOR(middleLengths<>, 0x0909090908080700, 0x0a0a0a0a0a0a0a0a)
VECTOR(highLengths<>, 0x0d0d0d0d0c0c0b00, 0)

// A nonzero nibble of a bf16 bin maps to its exponent above that of zeroBinStart, less one,
// which is 7 to 14. That selects the bin's mask, and the factor that shifts the mask's bits out.
VECTOR(lowExponents<>, 0x0909090908080700, 0x0a0a0a0a0a0a0a0a)
VECTOR(highExponents<>, 0x0d0d0d0d0c0c0b00, 0x0e)
VECTOR(exponentMasks<>, 0x7f00000000000000, 0x0103070f1f3f)
VECTOR(exponentFactors<>, 0x0100000000000000, 0x80402010080402)

// These macros serve each sliceKernel.
#define LOAD_SLICES \
	MOVQ first_base+0(FP), DI;   \
	MOVQ second_base+24(FP), SI; \
	MOVQ third_base+48(FP), DX;  \
	XORL CX, CX

#define NEXT_32_BYTES \
	ADDQ $32, CX;             \
	CMPQ CX, first_len+8(FP); \
	JB   loop;                \
	VZEROUPPER

// APPLY_SIGN complements bin where element is negative.
#define APPLY_SIGN(element, bin, scratch) \
	VPSRAW $15, element, scratch; \
	VPXOR  scratch, bin, bin

#define LOAD_FP16_CONSTANTS \
	VPBROADCASTW group_scale(R8), Y15;     \
	VMOVDQU      fallingPowers<>(SB), Y14; \
	VMOVDQU      magnitudeMask<>(SB), Y13; \
	VMOVDQU      risingPowers<>(SB), Y9

// INDEX_POWERS turns each word n of y, at most 15, into the indexes of 1<<n in risingPowers and of 0x8000>>n in fallingPowers.
#define INDEX_POWERS(y) \
	VPSHUFB duplicateLowBytes<>(SB), y, y; \
	VPXOR   highIndexOffset<>(SB), y, y

// BIN_FP16 computes unsigned bins, and INDEX_POWERS of their shifts. A multiplication replaces the variable shift that AVX2 lacks.
#define BIN_FP16(element, bin, shift, scratch) \
	VPAND    element, Y13, bin;           \
	VPSRLW   $10, bin, shift;             \
	VPSUBUSW one<>(SB), shift, shift;     \
	VPMINUW  Y15, shift, shift;           \
	VPSLLW   $10, shift, scratch;         \
	VPSUBW   scratch, bin, bin;           \
	VPSUBW   shift, Y15, shift;           \
	VPMINUW  fifteen<>(SB), shift, shift; \
	VPADDW   bin, bin, bin;               \
	INDEX_POWERS(shift);                  \
	VPSHUFB  shift, Y14, scratch;         \
	VPMULHUW scratch, bin, bin

// The high bytes of Y15 and Y13 hold the scale and the exponent of zeroBinStart, which is in Y11.
#define LOAD_BF16_CONSTANTS \
	VPBROADCASTW group_scale(R8), Y15;       \
	VPSLLW       $8, Y15, Y15;               \
	VMOVDQU      exponentFactors<>(SB), Y14; \
	VPADDW       Y11, Y11, Y13;              \
	VMOVDQU      byteOnes<>(SB), Y10;        \
	VMOVDQU      exponentMasks<>(SB), Y9

// BIN_BF16 computes unsigned bins from doubled elements, whose high bytes are their exponents.
// The high bytes of exponent become indexes of exponentMasks.
#define BIN_BF16(doubled, bin, exponent, scratch) \
	VPSUBUSB Y10, doubled, exponent;  \
	VPMINUB  Y15, exponent, exponent; \
	VPSUBW   exponent, doubled, bin;  \
	VPSUBUSB Y13, exponent, exponent; \
	VPSHUFB  exponent, Y14, scratch;  \
	VPMULHUW scratch, bin, bin

#define NEXT_16_ELEMENTS(loop) \
	ADDQ $16, CX;              \
	CMPQ CX, $const_groupSize; \
	JB   loop;                 \
	XORL CX, CX

// FIND_LARGE_SYMBOLS sets the high bit of a byte of Y0 if a symbol at pointer exceeds maxDifference in magnitude.
#define FIND_LARGE_SYMBOLS(pointer) \
	VPXOR   Y0, Y0, Y0;            \
	scan:                          \
	VPABSB  (pointer)(CX*1), Y1;   \
	VPMAXUB Y1, Y0, Y0;            \
	ADDQ    $16, CX;               \
	NEXT_16_ELEMENTS(scan);        \
	VPADDB  byteOnes<>(SB), Y0, Y0

// ADD_CHANGES adds the absolute differences of the floats in Y0 and Y1 to sum.
#define ADD_CHANGES(sum) \
	VSUBPS Y1, Y0, Y0;  \
	VPAND  Y0, Y7, Y0;  \
	VADDPS Y0, sum, sum

// WIDEN_FP16 converts the high halves of y, given the mask of the resulting bits in Y6.
#define WIDEN_FP16(y) \
	VPSRAD $3, y, y; \
	VPAND  y, Y6, y

#define LOAD_EVEN_ELEMENTS \
	VMOVDQU (SI)(CX*1), Y0; \
	VMOVDQU (DX)(CX*1), Y1; \
	VPSLLD  $16, Y0, Y0;    \
	VPSLLD  $16, Y1, Y1

// func sumChangesAVX2(current *group, elements, base *[groupBytes]byte) float32
TEXT ·sumChangesAVX2(SB), NOSPLIT, $0-28
	MOVQ     current+0(FP), R8
	MOVQ     elements+8(FP), SI
	MOVQ     base+16(FP), DX
	VPCMPEQD Y7, Y7, Y7
	VPSLLD   $16, Y7, Y6
	VPSRLD   $1, Y7, Y7
	VPXOR    Y4, Y4, Y4
	VPXOR    Y5, Y5, Y5
	XORL     CX, CX
	CMPQ     group_mantissaBits(R8), $7
	JEQ      bf16

	MOVL         $0x8fffe000, AX
	VMOVD        AX, X6
	VPBROADCASTD X6, Y6

fp16:
	LOAD_EVEN_ELEMENTS
	WIDEN_FP16(Y0)
	WIDEN_FP16(Y1)
	ADD_CHANGES(Y4)
	VMOVDQU 32(SI)(CX*1), Y0
	VMOVDQU 32(DX)(CX*1), Y1
	WIDEN_FP16(Y0)
	WIDEN_FP16(Y1)
	ADD_CHANGES(Y5)
	ADDQ    $64, CX
	CMPQ    CX, $const_groupBytes
	JB      fp16
	JMP     reduce

bf16:
	LOAD_EVEN_ELEMENTS
	ADD_CHANGES(Y4)
	VPAND 32(SI)(CX*1), Y6, Y0
	VPAND 32(DX)(CX*1), Y6, Y1
	ADD_CHANGES(Y5)
	ADDQ  $64, CX
	CMPQ  CX, $const_groupBytes
	JB    bf16

reduce:
	VADDPS       Y5, Y4, Y0
	VEXTRACTF128 $1, Y0, X1
	VADDPS       X1, X0, X0
	VPSHUFD      $0x0e, X0, X1
	VADDPS       X1, X0, X0
	VPSHUFD      $0x01, X0, X1
	VADDSS       X1, X0, X0
	VMOVSS       X0, ret+24(FP)
	VZEROUPPER
	RET

#define LOAD_ELEMENTS \
	VMOVDQU    (DX)(CX*2), Y0; \
	VMOVDQU    (SI)(CX*2), Y1; \
	PREFETCHT0 2048(DX)(CX*2); \
	PREFETCHT0 2048(SI)(CX*2)

// STORE_SYMBOLS takes the unsigned bins of Y0 and Y1 in Y2 and Y3, and the masks in Y4. The differences
// saturate. Only the mask of bin 0 has bits that the subtraction of zeroBinStart changes.
#define STORE_SYMBOLS \
	VMOVDQU      Y4, group_masks(R8)(CX*2);  \
	APPLY_SIGN(Y0, Y2, Y4);                  \
	APPLY_SIGN(Y1, Y3, Y4);                  \
	VPSUBW       Y11, Y1, Y1;                \
	VMOVDQU      Y1, group_values(R8)(CX*2); \
	VPSUBW       Y2, Y3, Y2;                 \
	VEXTRACTI128 $1, Y2, X0;                 \
	VPACKSSWB    X0, X2, X2;                 \
	VMOVDQU      X2, (DI)(CX*1)

// func computeSymbolsAVX2(current *group, symbols *[groupSize]byte, elements, base *[groupBytes]byte)
TEXT ·computeSymbolsAVX2(SB), NOSPLIT, $0-32
	MOVQ         current+0(FP), R8
	MOVQ         symbols+8(FP), DI
	MOVQ         elements+16(FP), SI
	MOVQ         base+24(FP), DX
	XORL         CX, CX
	VPXOR        Y12, Y12, Y12
	VPBROADCASTW group_zeroBinStart(R8), Y11
	VPCMPEQW     Y8, Y8, Y8                  // Twice the smallest magnitude.
	CMPQ         group_mantissaBits(R8), $7
	JEQ          startBF16
	LOAD_FP16_CONSTANTS
	VPBROADCASTW group_zeroBinMask(R8), Y10

fp16:
	LOAD_ELEMENTS
	VPADDW   Y1, Y1, Y3
	VPMINUW  Y3, Y8, Y8
	BIN_FP16(Y0, Y2, Y4, Y5)
	BIN_FP16(Y1, Y3, Y4, Y5)
	VPCMPEQW Y3, Y12, Y5
	VPSHUFB  Y4, Y9, Y4
	VPSUBW   one<>(SB), Y4, Y4
	VPOR     Y5, Y4, Y4
	VPAND    Y10, Y4, Y4
	STORE_SYMBOLS
	NEXT_16_ELEMENTS(fp16)
	JMP      check

startBF16:
	LOAD_BF16_CONSTANTS

bf16:
	LOAD_ELEMENTS
	VPADDW   Y0, Y0, Y2
	VPADDW   Y1, Y1, Y3
	VPMINUW  Y3, Y8, Y8
	BIN_BF16(Y2, Y2, Y4, Y5)
	BIN_BF16(Y3, Y3, Y4, Y5)
	VPCMPEQW Y3, Y12, Y5
	VPSRLW   $8, Y4, Y4
	VPSRLW   $6, Y5, Y5
	VPSHUFB  Y4, Y9, Y4
	VPOR     Y5, Y4, Y4
	STORE_SYMBOLS
	NEXT_16_ELEMENTS(bf16)

check:
	// Most groups have no large symbol, and no magnitude of zeroBinStart or less.
	FIND_LARGE_SYMBOLS(DI)
	VPSRLW    $1, Y8, Y8
	VPSUBUSW  Y11, Y8, Y8
	VPCMPEQW  Y8, Y12, Y8
	VPOR      Y8, Y0, Y0
	VPMOVMSKB Y0, AX
	TESTL     AX, AX
	JZ        done

exceptions:
	VMOVDQU      (SI)(CX*2), Y1
	VPMOVSXBW    (DI)(CX*1), Y2
	VPCMPEQW     (DX)(CX*2), Y1, Y0                 // The element equals its base.
	VPAND        magnitudeMask<>(SB), Y1, Y3
	VPABSW       Y2, Y4
	VPSUBUSW     maxDifference<>(SB), Y4, Y4
	VPSUBUSW     Y3, Y11, Y5
	VPCMPEQW     Y3, Y12, Y3
	VPAND        Y0, Y3, Y3
	VPOR         Y4, Y5, Y4
	VPOR         Y4, Y3, Y4
	VPCMPEQW     Y4, Y12, Y4                        // The symbol is the difference.
	VPBLENDVB    Y4, group_values(R8)(CX*2), Y1, Y1
	VMOVDQU      Y1, group_values(R8)(CX*2)
	VPCMPEQW     Y0, Y12, Y5
	VPBLENDVB    Y4, group_masks(R8)(CX*2), Y5, Y5
	VMOVDQU      Y5, group_masks(R8)(CX*2)
	VPXOR        literal<>(SB), Y0, Y0              // symbolUnchanged is the complement of symbolLiteral.
	VPBLENDVB    Y4, Y2, Y0, Y2
	VEXTRACTI128 $1, Y2, X0
	VPACKSSWB    X0, X2, X2
	VMOVDQU      X2, (DI)(CX*1)
	NEXT_16_ELEMENTS(exceptions)

done:
	VZEROUPPER
	RET

#define LOAD_BASE \
	VMOVDQU    (DX)(CX*2), Y0; \
	PREFETCHT0 2048(DX)(CX*2)

// STORE_BINS adds the symbols to the bins of Y0, which Y2 holds unsigned. The bins
// pass through memory because two short dependency chains overlap better than a long one.
#define STORE_BINS \
	VPMOVSXBW (SI)(CX*1), Y1;            \
	APPLY_SIGN(Y0, Y2, Y3);              \
	VPADDW    Y1, Y2, Y2;                \
	VMOVDQU   Y2, group_values(R8)(CX*2)

// LOAD_BINS sets Y2 to the signs of the bins, Y3 to their magnitudes, and Y6 to those up to implicitBit.
#define LOAD_BINS(implicitBit) \
	VMOVDQU group_values(R8)(CX*2), Y3; \
	VPANDN  Y3, Y13, Y2;                \
	APPLY_SIGN(Y3, Y3, Y4);             \
	VPMINUW implicitBit(SB), Y3, Y6

// func invertSymbolsAVX2(current *group, symbols *[groupSize]byte, base *[groupBytes]byte)
TEXT ·invertSymbolsAVX2(SB), NOSPLIT, $0-24
	MOVQ         current+0(FP), R8
	MOVQ         symbols+8(FP), SI
	MOVQ         base+16(FP), DX
	XORL         CX, CX
	VPXOR        Y12, Y12, Y12
	VPBROADCASTW group_zeroBinStart(R8), Y11
	CMPQ         group_mantissaBits(R8), $7
	JEQ          startBF16
	LOAD_FP16_CONSTANTS

addFP16:
	LOAD_BASE
	BIN_FP16(Y0, Y2, Y3, Y4)
	STORE_BINS
	NEXT_16_ELEMENTS(addFP16)
	VPBROADCASTW group_zeroBinBits(R8), Y10
	VMOVDQU      lowLengths<>(SB), Y8
	VMOVDQU      middleLengths<>(SB), Y7
	VMOVDQU      highLengths<>(SB), Y14
	VMOVDQU      thirteen<>(SB), Y0

invertFP16:
	LOAD_BINS(implicitBitFP16<>)
	VPMINUW   fifteen<>(SB), Y3, Y4
	VPSRLW    $4, Y6, Y5
	VPSRLW    $8, Y6, Y6
	VPSHUFB   Y4, Y8, Y4
	VPSHUFB   Y5, Y7, Y5
	VPSHUFB   Y6, Y14, Y6
	VPMAXUW   Y5, Y4, Y4
	VPMAXUW   Y6, Y4, Y4
	VPSUBW    Y4, Y0, Y4
	VPMINUW   Y10, Y4, Y4                // The number of raw bits.
	VPSUBW    Y4, Y15, Y5
	VPSLLW    $10, Y5, Y5
	VPCMPEQW  Y3, Y12, Y6
	VPBLENDVB Y6, Y11, Y5, Y5
	INDEX_POWERS(Y4)
	VPSHUFB   Y4, Y9, Y4
	VPMULLW   Y4, Y3, Y3
	VPSUBW    one<>(SB), Y4, Y4
	VMOVDQU   Y4, group_masks(R8)(CX*2)
	VPADDW    Y5, Y3, Y3
	VPOR      Y2, Y3, Y3
	VMOVDQU   Y3, group_values(R8)(CX*2)
	NEXT_16_ELEMENTS(invertFP16)
	JMP       check

startBF16:
	LOAD_BF16_CONSTANTS

addBF16:
	LOAD_BASE
	VPADDW  Y0, Y0, Y2
	BIN_BF16(Y2, Y2, Y3, Y4)
	STORE_BINS
	NEXT_16_ELEMENTS(addBF16)
	VMOVDQU magnitudeMask<>(SB), Y13
	VMOVDQU lowExponents<>(SB), Y8
	VMOVDQU highExponents<>(SB), Y7

invertBF16:
	LOAD_BINS(implicitBitBF16<>)
	VPSRLW   $4, Y6, Y5
	VPSHUFB  Y6, Y8, Y4
	VPSHUFB  Y5, Y7, Y5
	VPMAXUW  Y5, Y4, Y5
	VPSHUFB  Y5, Y9, Y4
	VPSLLW   $7, Y5, Y5
	VPCMPEQW Y3, Y12, Y6
	VPSRLW   $6, Y6, Y6
	VPOR     Y4, Y6, Y6
	VMOVDQU  Y6, group_masks(R8)(CX*2)
	VPMULLW  Y3, Y4, Y4
	VPADDW   Y11, Y3, Y3
	VPADDW   Y5, Y3, Y3
	VPADDW   Y4, Y3, Y3
	VPOR     Y2, Y3, Y3
	VMOVDQU  Y3, group_values(R8)(CX*2)
	NEXT_16_ELEMENTS(invertBF16)

check:
	FIND_LARGE_SYMBOLS(SI)
	VPMOVMSKB Y0, AX
	TESTL     AX, AX
	JZ        done

exceptions:
	VPMOVSXBW (SI)(CX*1), Y1
	VPCMPEQW  literal<>(SB), Y1, Y5
	VPCMPEQW  unchanged<>(SB), Y1, Y1
	VPOR      group_masks(R8)(CX*2), Y5, Y4
	VPANDN    Y4, Y1, Y4
	VMOVDQU   Y4, group_masks(R8)(CX*2)
	VPANDN    group_values(R8)(CX*2), Y5, Y3
	VPBLENDVB Y1, (DX)(CX*2), Y3, Y3
	VMOVDQU   Y3, group_values(R8)(CX*2)
	NEXT_16_ELEMENTS(exceptions)

done:
	VZEROUPPER
	RET

// func packRawBitsBMI2(current *group, stream []byte, bitIndex int) int
TEXT ·packRawBitsBMI2(SB), NOSPLIT, $0-48
	MOVQ    current+0(FP), R8
	MOVQ    bitIndex+32(FP), BX
	MOVQ    BX, DI
	SHRQ    $3, DI
	ADDQ    stream_base+8(FP), DI
	ANDL    $7, BX                 // The number of pending bits,
	MOVBLZX (DI), R9               // and those bits.
	MOVQ    $-const_groupBytes, CX
	PCALIGN $32

loop:
	// Eight elements are written at once if their bits fit in a quadword.
	MOVQ    (group_masks+const_groupBytes)(R8)(CX*1), DX
	MOVQ    (group_values+const_groupBytes)(R8)(CX*1), AX
	MOVQ    (group_masks+const_groupBytes+8)(R8)(CX*1), R11
	MOVQ    (group_values+const_groupBytes+8)(R8)(CX*1), R10
	PEXTQ   DX, AX, AX
	PEXTQ   R11, R10, R10
	POPCNTQ DX, DX
	POPCNTQ R11, R11
	LEAL    (DX)(R11*1), SI
	CMPL    SI, $56
	JA      separate
	SHLXQ   DX, R10, R10
	ORQ     R10, AX
	SHLXQ   BX, AX, AX
	ORQ     AX, R9
	MOVQ    R9, (DI)
	ADDL    SI, BX
	MOVL    BX, SI
	ANDL    $56, SI
	ANDL    $7, BX
	SHRXQ   SI, R9, R9
	SHRL    $3, SI
	ADDQ    SI, DI

next:
	ADDQ $16, CX
	JNZ  loop
	MOVB R9, (DI)
	SUBQ stream_base+8(FP), DI
	LEAQ (BX)(DI*8), AX
	MOVQ AX, ret+40(FP)
	RET

// WRITE_BITS writes up to 64 bits. If they fill the quadword, those that the shift dropped become pending.
#define WRITE_BITS(value, bitCount) \
	SHLXQ   BX, value, SI;    \
	ORQ     SI, R9;           \
	MOVQ    R9, (DI);         \
	MOVL    BX, SI;           \
	NOTL    SI;               \
	SHRQ    $1, value;        \
	SHRXQ   SI, value, value; \
	ADDL    bitCount, BX;     \
	MOVL    BX, SI;           \
	ANDL    $120, SI;         \
	ANDL    $7, BX;           \
	SHRXQ   SI, R9, R9;       \
	CMPL    SI, $64;          \
	CMOVQEQ value, R9;        \
	SHRL    $3, SI;           \
	ADDQ    SI, DI

separate:
	WRITE_BITS(AX, DX)
	WRITE_BITS(R10, R11)
	JMP next

// PEEK_BITS sets value to at least 57 bits from the bit index in BX.
#define PEEK_BITS(value) \
	MOVQ  BX, R9;                \
	SHRQ  $3, R9;                \
	ANDNL BX, R12, R10;          \
	SHRXQ R10, (SI)(R9*1), value

// READ_BITS reads up to 64 bits for mask.
#define READ_BITS(mask, value) \
	PEEK_BITS(value);        \
	MOVBLZX 8(SI)(R9*1), R9; \
	ADDL    R9, R9;          \
	NOTL    R10;             \
	SHLXQ   R10, R9, R9;     \
	ORQ     R9, value;       \
	POPCNTQ mask, R9;        \
	ADDQ    R9, BX

// func addRawBitsBMI2(current *group, elements *[groupBytes]byte, stream []byte, bitIndex int) int
TEXT ·addRawBitsBMI2(SB), NOSPLIT, $0-56
	MOVQ    current+0(FP), R8
	MOVQ    elements+8(FP), DI
	MOVQ    stream_base+16(FP), SI
	MOVQ    bitIndex+40(FP), BX
	MOVL    $-8, R12
	MOVQ    $-const_groupBytes, CX
	PCALIGN $32

loop:
	// Eight elements are read at once if their bits fit in a quadword.
	MOVQ    (group_masks+const_groupBytes)(R8)(CX*1), DX
	MOVQ    (group_masks+const_groupBytes+8)(R8)(CX*1), R11
	POPCNTQ DX, R13
	POPCNTQ R11, R14
	ADDL    R13, R14
	CMPL    R14, $56
	JA      separate
	PEEK_BITS(AX)
	SHRXQ   R13, AX, R13
	ADDQ    R14, BX

deposit:
	PDEPQ DX, AX, AX
	PDEPQ R11, R13, R13
	ADDQ  (group_values+const_groupBytes)(R8)(CX*1), AX
	ADDQ  (group_values+const_groupBytes+8)(R8)(CX*1), R13
	MOVQ  AX, const_groupBytes(DI)(CX*1)
	MOVQ  R13, (const_groupBytes+8)(DI)(CX*1)
	ADDQ  $16, CX
	JNZ   loop
	MOVQ  BX, ret+48(FP)
	RET

separate:
	READ_BITS(DX, AX)
	READ_BITS(R11, R13)
	JMP deposit

// func subtractBytesAVX2(first, second, third []byte)
TEXT ·subtractBytesAVX2(SB), NOSPLIT, $0-72
	LOAD_SLICES

loop:
	VMOVDQU (SI)(CX*1), Y0
	VPSUBB  (DX)(CX*1), Y0, Y0
	VMOVDQU Y0, (DI)(CX*1)
	NEXT_32_BYTES
	RET

// func addBytesAVX2(first, second, third []byte)
TEXT ·addBytesAVX2(SB), NOSPLIT, $0-72
	LOAD_SLICES

loop:
	VMOVDQU (SI)(CX*1), Y0
	VPADDB  (DX)(CX*1), Y0, Y0
	VMOVDQU Y0, (DI)(CX*1)
	NEXT_32_BYTES
	RET

// func splitHalvesAVX2(first, second, third []byte)
TEXT ·splitHalvesAVX2(SB), NOSPLIT, $0-72
	LOAD_SLICES

loop:
	VMOVDQU     (DX)(CX*2), X0
	VMOVDQU     16(DX)(CX*2), X1
	VINSERTI128 $1, 32(DX)(CX*2), Y0, Y0
	VINSERTI128 $1, 48(DX)(CX*2), Y1, Y1
	VPSHUFB     evenThenOddWords<>(SB), Y0, Y0
	VPSHUFB     evenThenOddWords<>(SB), Y1, Y1
	VPUNPCKLQDQ Y1, Y0, Y2
	VPUNPCKHQDQ Y1, Y0, Y3
	VMOVDQU     Y2, (DI)(CX*1)
	VMOVDQU     Y3, (SI)(CX*1)
	NEXT_32_BYTES
	RET

// func joinHalvesAVX2(first, second, third []byte)
TEXT ·joinHalvesAVX2(SB), NOSPLIT, $0-72
	LOAD_SLICES

loop:
	VPERMQ     $0xd8, (DI)(CX*1), Y0
	VPERMQ     $0xd8, (SI)(CX*1), Y1
	VPUNPCKLWD Y1, Y0, Y2
	VPUNPCKHWD Y1, Y0, Y3
	VMOVDQU    Y2, (DX)(CX*2)
	VMOVDQU    Y3, 32(DX)(CX*2)
	NEXT_32_BYTES
	RET
