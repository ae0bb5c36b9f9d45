package fastblock

import (
	"cmp"
	"fmt"

	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/codec/wavelet"
)

// Decoder holds reusable memory. Its zero value is ready for use.
type Decoder struct {
	kernels         *kernelSet
	group           group
	symbols, scales wavelet.Decoder

	rawBits       []byte // with padding
	paddedSymbols [groupSize]byte
	// These hold the halves of FP32 elements.
	low, high []byte
}

// Decode reads one encoding from input, and reconstructs block, which has the length of base and may be base itself.
func (d *Decoder) Decode(block, base []byte, input *codec.Cursor) error {
	d.kernels = cmp.Or(d.kernels, fastestKernels)
	formatByte, err := input.ReadByte()
	switch format := Format(formatByte); {
	case err != nil:
		return err
	case format > Bytes || len(block)%format.getElementSize() != 0:
		return fmt.Errorf("invalid element format %d for a block of %d bytes", format, len(block))
	case format == Bytes:
		differences, err := input.ReadWaveletTree(&d.symbols, len(block))
		if err == nil {
			d.kernels.addBytes(block, differences, base)
		}
		return err
	case format == FP32:
		return d.decodeHalves(block, base, input)
	default:
		return d.decodeFloats(format, block, base, input)
	}
}

func (d *Decoder) decodeHalves(block, base []byte, input *codec.Cursor) error {
	d.low, d.high = resizeBuffer(d.low, len(block)/2), resizeBuffer(d.high, len(block)/2)
	d.kernels.splitHalves(d.low, d.high, base)
	if err := d.decodeFloats(FP32, d.high, d.high, input); err != nil {
		return err
	}
	if err := input.ReadPlainBytes(d.low); err != nil {
		return err
	}
	d.kernels.joinHalves(d.low, d.high, block)
	return nil
}

func (d *Decoder) decodeFloats(format Format, block, base []byte, input *codec.Cursor) error {
	symbols, err := input.ReadWaveletTree(&d.symbols, len(block)/2)
	if err != nil {
		return fmt.Errorf("symbols: %w", err)
	}
	scales, err := input.ReadWaveletTree(&d.scales, countGroups(len(block)))
	if err != nil {
		return fmt.Errorf("scales: %w", err)
	}
	rawBits, err := input.ReadLengthPrefixed()
	if err != nil {
		return fmt.Errorf("raw bits: %w", err)
	}
	// No element has more than 16 raw bits, so the kernels stay within this buffer for any input.
	d.rawBits = resizeBuffer(d.rawBits, len(block)+bitPaddingSize)
	clear(d.rawBits[copy(d.rawBits[:len(block)], rawBits):][:bitPaddingSize])

	g, bitCount := &d.group, 0
	g.mantissaBits = format.getMantissaBits()
	for index := 0; index < len(scales) && bitCount <= 8*len(rawBits); index++ {
		scale := int(scales[index])
		if scale < format.getMinScale() || scale > format.getMaxScale() {
			return fmt.Errorf("scale %d of group %d is outside %d to %d", scale, index, format.getMinScale(), format.getMaxScale())
		}
		g.setScale(scale)
		elements, groupSymbols := block[index*groupBytes:], symbols[index*groupSize:]
		isIncomplete := len(groupSymbols) < groupSize
		if isIncomplete {
			wavelet.FillSymbols(d.paddedSymbols[copy(d.paddedSymbols[:], groupSymbols):], symbolUnchanged)
			elements, groupSymbols = g.padded[:], d.paddedSymbols[:]
		}
		d.kernels.invertSymbols(g, (*[groupSize]byte)(groupSymbols), getGroupElements(base, index, &g.paddedBase))
		bitCount = d.kernels.addRawBits(g, (*[groupBytes]byte)(elements), d.rawBits, bitCount)
		if isIncomplete {
			copy(block[index*groupBytes:], elements)
		}
	}
	if (bitCount+7)/8 != len(rawBits) {
		return fmt.Errorf("%d raw bits were read from %d bytes", bitCount, len(rawBits))
	}
	return nil
}
