package textfile

import (
	"bytes"
	"encoding/binary"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// Decode removes a byte-order mark from input and, if it marks UTF-16, converts the text to UTF-8.
// Other input passes through unchanged. Invalid UTF-16 becomes invalid UTF-8, so IsText is false for both.
func Decode(input io.Reader) io.Reader { return transform.NewReader(input, &decoder{}) }

// decoder is the transform.Transformer of Decode. That of x/text would replace invalid UTF-16 with U+FFFD.
type decoder struct {
	hasStarted bool
	// byteOrder is nil unless the input is UTF-16.
	byteOrder binary.ByteOrder
}

func (d *decoder) Reset() { *d = decoder{} }

func (d *decoder) Transform(output, input []byte, atEOF bool) (outputSize, inputSize int, err error) {
	const utf8Mark = "\ufeff"
	if !d.hasStarted {
		switch {
		case len(input) < len(utf8Mark) && !atEOF:
			return 0, 0, transform.ErrShortSrc
		case bytes.HasPrefix(input, []byte(utf8Mark)):
			inputSize = len(utf8Mark)
		case bytes.HasPrefix(input, []byte("\xff\xfe")):
			inputSize, d.byteOrder = 2, binary.LittleEndian
		case bytes.HasPrefix(input, []byte("\xfe\xff")):
			inputSize, d.byteOrder = 2, binary.BigEndian
		}
		d.hasStarted = true
	}
	if d.byteOrder == nil {
		outputSize, _, err = transform.Nop.Transform(output, input[inputSize:], atEOF)
		return outputSize, inputSize + outputSize, err
	}
	for inputSize < len(input) {
		if len(input)-inputSize < 4 && !atEOF {
			return outputSize, inputSize, transform.ErrShortSrc
		} else if len(output)-outputSize < utf8.UTFMax {
			return outputSize, inputSize, transform.ErrShortDst
		}
		character, size, isValid := d.decodeCharacter(input[inputSize:])
		if inputSize += size; isValid {
			outputSize += utf8.EncodeRune(output[outputSize:], character)
		} else {
			output[outputSize], outputSize = 0xff, outputSize+1
		}
	}
	return outputSize, inputSize, nil
}

// decodeCharacter returns the first UTF-16 character of input, which is not empty, and its size in bytes.
func (d *decoder) decodeCharacter(input []byte) (character rune, size int, isValid bool) {
	if len(input) < 2 {
		return 0, len(input), false
	}
	if character = rune(d.byteOrder.Uint16(input)); !utf16.IsSurrogate(character) {
		return character, 2, true
	}
	if len(input) >= 4 {
		if character = utf16.DecodeRune(character, rune(d.byteOrder.Uint16(input[2:]))); character != utf8.RuneError {
			return character, 4, true
		}
	}
	return 0, 2, false
}

// ReplaceCarriageReturns returns input with an LF in place of each CR.
func ReplaceCarriageReturns(input io.Reader) io.Reader { return carriageReturnReplacer{input} }

type carriageReturnReplacer struct{ input io.Reader }

func (r carriageReturnReplacer) Read(buffer []byte) (int, error) {
	size, err := r.input.Read(buffer)
	copy(buffer, bytes.ReplaceAll(buffer[:size], []byte("\r"), []byte("\n")))
	return size, err
}
