//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Both functions equal multiplyTilesPortably. AX is the tileRun, and DX counts tiles.
// DI, SI and BX address the current tile of dst, a and b. R10 is a row of a, in bytes.

#define START \
	MOVQ run+0(FP), AX;             \
	MOVQ tileRun_tileCount(AX), DX; \
	MOVQ tileRun_dst(AX), DI;       \
	MOVQ tileRun_a(AX), SI;         \
	MOVQ tileRun_b(AX), BX;         \
	MOVQ tileRun_aRowStep(AX), R10; \
	SHLQ $2, R10;                   \
	LEAQ (R10)(R10*2), R11;         \
	MOVQ tileRun_aDepthStep(AX), R12; \
	MOVQ tileRun_bDepthStep(AX), R13

#define ADVANCE(field, pointer) \
	MOVQ field(AX), CX; \
	LEAQ (pointer)(CX*4), pointer

// In the loop over the depth, which CX counts, R8 and R9 address a and b.
#define START_SUMS \
	MOVQ tileRun_depth(AX), CX; \
	MOVQ SI, R8;                \
	MOVQ BX, R9

#define REPEAT_SUMS \
	LEAQ (R8)(R12*4), R8; \
	LEAQ (R9)(R13*4), R9; \
	DECQ CX;              \
	JNZ  sums

#define REPEAT_TILES \
	ADVANCE(tileRun_dstTileStep, DI); \
	ADVANCE(tileRun_aTileStep, SI);   \
	ADVANCE(tileRun_bTileStep, BX);   \
	DECQ DX;                          \
	JNZ  tile;                        \
	VZEROUPPER;                       \
	RET

#define LOAD(address, register) VMOVUPS address, register
#define STORE(address, register) VMOVUPS register, address

#define MOVE_ROW_AVX2(move, low, high) \
	move((R8), low);    \
	move(32(R8), high); \
	ADVANCE(tileRun_dstRowStep, R8)

#define MOVE_TILE_AVX2(move) \
	MOVQ DI, R8;                 \
	MOVE_ROW_AVX2(move, Y0, Y1); \
	MOVE_ROW_AVX2(move, Y2, Y3); \
	MOVE_ROW_AVX2(move, Y4, Y5); \
	MOVE_ROW_AVX2(move, Y6, Y7)

#define ADD_ROW_AVX2(address, low, high) \
	VBROADCASTSS address, Y10; \
	VFMADD231PS  Y10, Y8, low; \
	VFMADD231PS  Y10, Y9, high

// func multiplyTilesAVX2(run *tileRun, firstRow int)
TEXT ·multiplyTilesAVX2(SB), NOSPLIT, $0-16
	START
	MOVQ  firstRow+8(FP), CX
	IMULQ R10, CX
	ADDQ  CX, SI
	MOVQ  firstRow+8(FP), CX
	IMULQ tileRun_dstRowStep(AX), CX
	LEAQ  (DI)(CX*4), DI

tile:
	MOVE_TILE_AVX2(LOAD)
	START_SUMS

sums:
	VMOVUPS (R9), Y8
	VMOVUPS 32(R9), Y9
	ADD_ROW_AVX2((R8), Y0, Y1)
	ADD_ROW_AVX2((R8)(R10*1), Y2, Y3)
	ADD_ROW_AVX2((R8)(R10*2), Y4, Y5)
	ADD_ROW_AVX2((R8)(R11*1), Y6, Y7)
	REPEAT_SUMS
	MOVE_TILE_AVX2(STORE)
	REPEAT_TILES

#define MOVE_ROW_AVX512(move, register) \
	move((R8), register); \
	ADVANCE(tileRun_dstRowStep, R8)

#define MOVE_TILE_AVX512(move) \
	MOVQ DI, R8;               \
	MOVE_ROW_AVX512(move, Z0); \
	MOVE_ROW_AVX512(move, Z1); \
	MOVE_ROW_AVX512(move, Z2); \
	MOVE_ROW_AVX512(move, Z3); \
	MOVE_ROW_AVX512(move, Z4); \
	MOVE_ROW_AVX512(move, Z5); \
	MOVE_ROW_AVX512(move, Z6); \
	MOVE_ROW_AVX512(move, Z7)

#define ADD_ROWS_AVX512(pointer, first, second, third, fourth) \
	VFMADD231PS.BCST (pointer), Z8, first;         \
	VFMADD231PS.BCST (pointer)(R10*1), Z8, second; \
	VFMADD231PS.BCST (pointer)(R10*2), Z8, third;  \
	VFMADD231PS.BCST (pointer)(R11*1), Z8, fourth

// func multiplyTilesAVX512(run *tileRun)
TEXT ·multiplyTilesAVX512(SB), NOSPLIT, $0-8
	START

tile:
	MOVE_TILE_AVX512(LOAD)
	START_SUMS

sums:
	VMOVUPS (R9), Z8
	LEAQ    (R8)(R10*4), R15
	ADD_ROWS_AVX512(R8, Z0, Z1, Z2, Z3)
	ADD_ROWS_AVX512(R15, Z4, Z5, Z6, Z7)
	REPEAT_SUMS
	MOVE_TILE_AVX512(STORE)
	REPEAT_TILES
