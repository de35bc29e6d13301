package codec

import "encoding/binary"

// Slack is how much spare room lets DecodeInto use its fastest path to the end.
const Slack = 2 * maxTokenSize

func readCode(data []byte, index int) uint32 {
	return uint32(binary.LittleEndian.Uint16(data[3*index/2:])) >> (index & 1 * 4) & (codeCount - 1)
}

// DecodeInto decodes data into the start of output, and may overwrite the rest of output. It
// reports false if data is malformed or output is too short.
func (t *Table) DecodeInto(output, data []byte) (size int, isValid bool) {
	for index, count := 0, 2*len(data)/3; index < count; {
		if index&1 == 0 {
			index, size = t.decodeTokenPairs(output, data, index, size)
			if index == count {
				break
			}
		}
		code := readCode(data, index)
		index++
		if code < firstNearCopyCode {
			entry := t.entries[code]
			switch end := size + int(byte(entry)); {
			case size+maxTokenSize <= len(output):
				t.copyToken(output[size:], entry)
			case end <= len(output):
				copy(output[size:end], t.pool[uint16(entry>>8):])
			default:
				return 0, false
			}
			size += int(byte(entry))
			continue
		}
		length, distanceCodeCount := minCopyLength+int(code%copyLengthCount), 1+int(code/firstFarCopyCode)
		if index+distanceCodeCount > count || size+length > len(output) {
			return 0, false
		}
		distance := 1 + int(readCode(data, index))
		if distanceCodeCount == 2 {
			distance += codeCount * int(readCode(data, index+1))
		}
		if distance > size {
			return 0, false
		}
		index += distanceCodeCount
		// A copy that overlaps its source repeats the last distance bytes.
		for start, end := size-distance, size+length; size < end; {
			size += copy(output[size:end], output[start:size])
		}
	}
	return size, true
}

// decodeTokenPairs is the fast path of DecodeInto, from an even index. It stops before a copy and
// near the end of either buffer, and returns the new index and size.
func (t *Table) decodeTokenPairs(output, data []byte, index, size int) (int, int) {
	offset := 3 * index / 2
	for ; offset+4 <= len(data) && size+2*maxTokenSize <= len(output); offset += 3 {
		pair := binary.LittleEndian.Uint32(data[offset : offset+4])
		firstCode, secondCode := pair%codeCount, pair>>codeBits%codeCount
		if firstCode >= firstNearCopyCode || secondCode >= firstNearCopyCode {
			break
		}
		first, second := t.entries[firstCode], t.entries[secondCode]
		window := (*[2 * maxTokenSize]byte)(output[size : size+2*maxTokenSize])
		t.copyToken(window[:], first)
		t.copyToken(window[byte(first):], second)
		size += int(byte(first)) + int(byte(second))
	}
	return 2 * offset / 3, size
}

// copyToken writes maxTokenSize bytes, of which the token of entry is the start.
func (t *Table) copyToken(output []byte, entry uint32) {
	source := t.pool[uint16(entry>>8):]
	low, high := [16]byte(source), [16]byte(source[16:])
	target := (*[maxTokenSize]byte)(output)
	*(*[16]byte)(target[:]), *(*[16]byte)(target[16:]) = low, high
}
