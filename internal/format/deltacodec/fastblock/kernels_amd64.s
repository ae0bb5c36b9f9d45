//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// kernels.go defines each function. R8 points to the group, and CX is an offset within it.
// A macro parameter m is the number of mantissa bits, 7 or 10.

#define VECTOR(name, low, high) \
	DATA  name+0(SB)/8, $low;   \
	DATA  name+8(SB)/8, $high;  \
	DATA  name+16(SB)/8, $low;  \
	DATA  name+24(SB)/8, $high; \
	GLOBL name(SB), RODATA|NOPTR, $32

#define WORDS(name, value) VECTOR(name, (value*0x0001000100010001), (value*0x0001000100010001))

WORDS(one<>, 1)
WORDS(fifteen<>, 15)
WORDS(magnitudeMask<>, 0x7fff)
WORDS(maxDifference<>, const_maxDifference)
WORDS(literal<>, const_symbolLiteral)
WORDS(unchanged<>, 0xff80)
WORDS(highIndexOffset<>, 0x0800)
WORDS(maxBin7<>, 0x80)
WORDS(maxBin10<>, 0x400)
WORDS(maxShift7<>, 10)
WORDS(maxShift10<>, 13)

// These are VPSHUFB tables.
VECTOR(duplicateLowBytes<>, 0x0606040402020000, 0x0e0e0c0c0a0a0808)
VECTOR(risingPowers<>, 0x8040201008040201, 0)
VECTOR(fallingPowers<>, 0, 0x0102040810204080)

// A nonzero nibble of a bin maps to the bin's bit length plus 2.
VECTOR(lowLengths<>, 0x0505050504040300, 0x0606060606060606)
VECTOR(middleLengths<>, 0x0909090908080700, 0x0a0a0a0a0a0a0a0a)
VECTOR(highLengths<>, 0x0d0d0d0d0c0c0b00, 0)

// POWER replaces each word n of y, which is at most 15, with 1<<n or 0x8000>>n according to table.
#define POWER(table, y) \
	VPSHUFB duplicateLowBytes<>(SB), y, y; \
	VPXOR   highIndexOffset<>(SB), y, y;   \
	VPSHUFB y, table, y

// Y15 holds the scale, Y14 fallingPowers, Y13 magnitudeMask and Y12 zero.
#define LOAD_BIN_CONSTANTS \
	VPBROADCASTW group_scale(R8), Y15;     \
	VMOVDQU      fallingPowers<>(SB), Y14; \
	VMOVDQU      magnitudeMask<>(SB), Y13; \
	VPXOR        Y12, Y12, Y12;            \
	XORL         CX, CX

// BIN computes the bins of magnitudes, and their shifts up to 15. A multiplication replaces the variable shift that AVX2 lacks.
#define BIN(m, magnitude, bin, shift, scratch) \
	VPSRLW   $m, magnitude, shift;                    \
	VPSUBUSW one<>(SB), shift, shift;                 \
	VPMINUW  Y15, shift, shift;                       \
	VPSLLW   $m, shift, scratch;                      \
	VPSUBW   scratch, magnitude, bin;                 \
	VPSUBW   shift, Y15, shift;                       \
	VPMINUW  fifteen<>(SB), shift, shift;             \
	VPADDW   bin, bin, bin;                           \
	VPSHUFB  duplicateLowBytes<>(SB), shift, shift;   \
	VPXOR    highIndexOffset<>(SB), shift, shift;     \
	VPSHUFB  shift, Y14, scratch;                     \
	VPMULHUW scratch, bin, bin

// ADD_CHANGES adds the absolute differences of the floats in Y0 and Y1 to sum.
#define ADD_CHANGES(sum) \
	VSUBPS Y1, Y0, Y0; \
	VPAND  Y0, Y7, Y0; \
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

// COMPUTE_SYMBOLS handles 16 elements. Y11 holds zeroBinStart, Y10 zeroBinMask, and Y9 risingPowers.
#define COMPUTE_SYMBOLS(m) \
	VMOVDQU      (DX)(CX*2), Y0;                 \
	VMOVDQU      (SI)(CX*2), Y1;                 \
	PREFETCHT0   2048(DX)(CX*2);                 \
	PREFETCHT0   2048(SI)(CX*2);                 \
	VPAND        Y0, Y13, Y2;                    \
	VPAND        Y1, Y13, Y3;                    \
	BIN(m, Y2, Y2, Y4, Y5);                      \
	BIN(m, Y3, Y6, Y7, Y5);                      \
	VPSRAW       $15, Y0, Y4;                    \
	VPSRAW       $15, Y1, Y5;                    \
	VPXOR        Y4, Y2, Y2;                     \
	VPXOR        Y5, Y6, Y5;                     \
	VPSUBW       Y2, Y5, Y2;                     \ // The difference.
	VPCMPEQW     Y6, Y12, Y6;                    \ // The element is in bin 0.
	VPSHUFB      Y7, Y9, Y7;                     \
	VPSUBW       one<>(SB), Y7, Y7;              \
	VPOR         Y6, Y7, Y7;                     \
	VPAND        Y10, Y7, Y7;                    \ // The mask of a codable element.
	VPABSW       Y2, Y4;                         \
	VPSUBUSW     maxDifference<>(SB), Y4, Y4;    \
	VPSUBUSW     Y3, Y11, Y5;                    \
	VPCMPEQW     Y0, Y1, Y0;                     \ // The element equals its base.
	VPCMPEQW     Y3, Y12, Y3;                    \
	VPAND        Y0, Y3, Y3;                     \
	VPOR         Y4, Y5, Y4;                     \
	VPOR         Y4, Y3, Y4;                     \
	VPCMPEQW     Y4, Y12, Y4;                    \ // The symbol is the difference.
	VPAND        Y4, Y6, Y6;                     \
	VPAND        Y11, Y6, Y6;                    \
	VPSUBW       Y6, Y1, Y1;                     \
	VMOVDQU      Y1, group_values(R8)(CX*2);     \
	VPCMPEQW     Y0, Y12, Y5;                    \
	VPBLENDVB    Y4, Y7, Y5, Y7;                 \
	VMOVDQU      Y7, group_masks(R8)(CX*2);      \
	VPXOR        literal<>(SB), Y0, Y0;          \ // symbolUnchanged is the complement of symbolLiteral.
	VPBLENDVB    Y4, Y2, Y0, Y2;                 \
	VEXTRACTI128 $1, Y2, X0;                     \
	VPACKSSWB    X0, X2, X2;                     \
	VMOVDQU      X2, (DI)(CX*1);                 \
	ADDQ         $16, CX;                        \
	CMPQ         CX, $const_groupSize

// func computeSymbolsAVX2(current *group, symbols *[groupSize]byte, elements, base *[groupBytes]byte)
TEXT ·computeSymbolsAVX2(SB), NOSPLIT, $0-32
	MOVQ         current+0(FP), R8
	MOVQ         symbols+8(FP), DI
	MOVQ         elements+16(FP), SI
	MOVQ         base+24(FP), DX
	LOAD_BIN_CONSTANTS
	VPBROADCASTW group_zeroBinStart(R8), Y11
	VPBROADCASTW group_zeroBinMask(R8), Y10
	VMOVDQU      risingPowers<>(SB), Y9
	CMPQ         group_mantissaBits(R8), $7
	JEQ          bf16

fp16:
	COMPUTE_SYMBOLS(10)
	JB fp16
	VZEROUPPER
	RET

bf16:
	COMPUTE_SYMBOLS(7)
	JB bf16
	VZEROUPPER
	RET

// ADD_BASE_BINS stores the bins of 16 elements in values. It is a separate pass because shorter dependency chains overlap better.
#define ADD_BASE_BINS(m) \
	VMOVDQU    (DX)(CX*2), Y0;             \
	PREFETCHT0 2048(DX)(CX*2);             \
	VPMOVSXBW  (SI)(CX*1), Y1;             \
	VPAND      Y0, Y13, Y2;                \
	BIN(m, Y2, Y2, Y3, Y4);                \
	VPSRAW     $15, Y0, Y3;                \
	VPXOR      Y3, Y2, Y2;                 \
	VPADDW     Y1, Y2, Y2;                 \
	VMOVDQU    Y2, group_values(R8)(CX*2); \
	ADDQ       $16, CX;                    \
	CMPQ       CX, $const_groupSize

// LOW_LENGTHS sets Y4 to the bit length plus 2 of the bins in Y3, or to 0 for bin 0. It ignores their high bytes.
#define LOW_LENGTHS(maxBin) \
	VPMINUW maxBin(SB), Y3, Y6;    \
	VPMINUW fifteen<>(SB), Y3, Y4; \
	VPSRLW  $4, Y6, Y5;            \
	VPSHUFB Y4, Y8, Y4;            \
	VPSHUFB Y5, Y7, Y5;            \
	VPMAXUW Y5, Y4, Y4

// LOAD_BINS sets Y3 to the magnitudes of 16 bins, and Y2 to their signs.
#define LOAD_BINS \
	VMOVDQU group_values(R8)(CX*2), Y2; \
	VPSRAW  $15, Y2, Y3;                \
	VPXOR   Y2, Y3, Y3;                 \
	VPANDN  Y2, Y13, Y2

// INVERT_BINS continues from LOW_LENGTHS. Y11 holds zeroBinStart, Y10 zeroBinBits, and Y9 risingPowers.
#define INVERT_BINS(m, maxShift) \
	VMOVDQU   maxShift(SB), Y5;           \
	VPSUBW    Y4, Y5, Y4;                 \
	VPMINUW   Y10, Y4, Y4;                \ // The number of raw bits.
	VPSUBW    Y4, Y15, Y5;                \
	VPSLLW    $m, Y5, Y5;                 \
	VPCMPEQW  Y3, Y12, Y6;                \
	VPBLENDVB Y6, Y11, Y5, Y5;            \
	POWER(Y9, Y4);                        \
	VPMULLW   Y4, Y3, Y3;                 \
	VPSUBW    one<>(SB), Y4, Y4;          \
	VPADDW    Y5, Y3, Y3;                 \
	VPOR      Y2, Y3, Y3;                 \
	VPMOVSXBW (SI)(CX*1), Y1;             \
	VPCMPEQW  literal<>(SB), Y1, Y5;      \
	VPCMPEQW  unchanged<>(SB), Y1, Y1;    \
	VPOR      Y5, Y4, Y4;                 \
	VPANDN    Y4, Y1, Y4;                 \
	VMOVDQU   Y4, group_masks(R8)(CX*2);  \
	VPANDN    Y3, Y5, Y3;                 \
	VPBLENDVB Y1, (DX)(CX*2), Y3, Y3;     \
	VMOVDQU   Y3, group_values(R8)(CX*2); \
	ADDQ      $16, CX;                    \
	CMPQ      CX, $const_groupSize

// func invertSymbolsAVX2(current *group, symbols *[groupSize]byte, base *[groupBytes]byte)
TEXT ·invertSymbolsAVX2(SB), NOSPLIT, $0-24
	MOVQ         current+0(FP), R8
	MOVQ         symbols+8(FP), SI
	MOVQ         base+16(FP), DX
	LOAD_BIN_CONSTANTS
	VPBROADCASTW group_zeroBinStart(R8), Y11
	VPBROADCASTW group_zeroBinBits(R8), Y10
	VMOVDQU      risingPowers<>(SB), Y9
	VMOVDQU      lowLengths<>(SB), Y8
	VMOVDQU      middleLengths<>(SB), Y7
	CMPQ         group_mantissaBits(R8), $7
	JEQ          addBF16

addFP16:
	ADD_BASE_BINS(10)
	JB      addFP16
	XORL    CX, CX
	VMOVDQU highLengths<>(SB), Y14

invertFP16:
	LOAD_BINS
	LOW_LENGTHS(maxBin10<>)
	VPSRLW  $8, Y6, Y6
	VPSHUFB Y6, Y14, Y6
	VPMAXUW Y6, Y4, Y4
	INVERT_BINS(10, maxShift10<>)
	JB      invertFP16
	VZEROUPPER
	RET

addBF16:
	ADD_BASE_BINS(7)
	JB   addBF16
	XORL CX, CX

invertBF16:
	LOAD_BINS
	LOW_LENGTHS(maxBin7<>)
	INVERT_BINS(7, maxShift7<>)
	JB invertBF16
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

// ADD_BITS handles 4 elements. It branches to long if their bits may span 9 bytes.
#define ADD_BITS(offset, long, deposit) \
	MOVQ    (group_masks+offset)(R8)(CX*1), DX;  \
	MOVQ    BX, R9;                              \
	SHRQ    $3, R9;                              \
	ANDNL   BX, R12, R10;                        \
	SHRXQ   R10, (SI)(R9*1), AX;                 \
	POPCNTQ DX, R11;                             \
	CMPL    R11, $56;                            \
	JA      long;                                \
deposit:                                         \
	ADDQ    R11, BX;                             \
	PDEPQ   DX, AX, AX;                          \
	ADDQ    (group_values+offset)(R8)(CX*1), AX; \
	MOVQ    AX, offset(DI)(CX*1)

#define LOAD_NINTH_BYTE \
	MOVBLZX 8(SI)(R9*1), R9; \
	ADDL    R9, R9;          \
	NOTL    R10;             \
	SHLXQ   R10, R9, R9;     \
	ORQ     R9, AX

// func addRawBitsBMI2(current *group, elements *[groupBytes]byte, stream []byte, bitIndex int) int
TEXT ·addRawBitsBMI2(SB), NOSPLIT, $0-56
	MOVQ    current+0(FP), R8
	MOVQ    elements+8(FP), DI
	MOVQ    stream_base+16(FP), SI
	MOVQ    bitIndex+40(FP), BX
	MOVL    $-8, R12
	XORL    CX, CX
	PCALIGN $32

loop:
	ADD_BITS(0, firstLong, firstDeposit)
	ADD_BITS(8, secondLong, secondDeposit)
	ADDQ $16, CX
	CMPQ CX, $const_groupBytes
	JB   loop
	MOVQ BX, ret+48(FP)
	RET

firstLong:
	LOAD_NINTH_BYTE
	JMP firstDeposit

secondLong:
	LOAD_NINTH_BYTE
	JMP secondDeposit
