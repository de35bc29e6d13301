package dataset

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
)

// MinValueSize leaves room for the version and for enough pseudorandom
// characters to tie a value to its key.
const MinValueSize = 56

const (
	meanKeySize   = 40
	versionPrefix = `{"version":`
	// rulesPrefix follows the version of a compressible value.
	rulesPrefix = `"rules":[`
)

var words = [...]string{
	"api", "assets", "auth", "billing", "cart", "checkout", "images", "login",
	"media", "mobile", "search", "shop", "static", "status", "upload", "video",
}

// namespace is a contiguous range of rows with one kind of value.
type namespace struct {
	prefix string
	// endPercent is where the namespace's rows end, as a share of all rows.
	endPercent uint64
	// sizePercent scales the mean value size. Weighted by rows it averages 100.
	sizePercent int
	appendRule  func(buffer []byte, entropy uint64) []byte
}

var namespaces = [...]namespace{
	{"blocklist/", 40, 85, appendBlocklistRule},
	{"ratelimit/", 70, 50, appendRateLimitRule},
	{"route/", 100, 170, appendRouteRule},
}

func (d Dataset) findNamespace(id KeyID) *namespace {
	for i := range namespaces {
		if id.Class() != RuleSetMember && id.row()*100 < namespaces[i].endPercent*d.KeyCount {
			return &namespaces[i]
		}
	}
	return &namespaces[len(namespaces)-1]
}

// ChooseValueSize returns a heavy-tailed size: each doubling is a third as
// likely as the one before (a Pareto tail with exponent 1.58), up to about 170
// times the namespace's mean.
func (d Dataset) ChooseValueSize(id KeyID, version uint64) int {
	const (
		maxDoublings = 8
		// The mean of 2^doublings * (1 + fraction), in thousandths.
		meanScale = 2941
	)
	hash := mixBits(mixBits(d.Seed+version) ^ uint64(id))
	scale := 1000 + int(hash%1000)
	hash /= 1000
	for doublings := 0; doublings < maxDoublings && hash%3 == 0; doublings++ {
		scale *= 2
		hash /= 3
	}
	mean := (d.MeanItemSize - meanKeySize) * d.findNamespace(id).sizePercent / 100
	return max(MinValueSize, mean*scale/meanScale)
}

// WithIncompressible returns d with random values if isIncompressible, and otherwise d itself.
func (d Dataset) WithIncompressible(isIncompressible bool) Dataset {
	d.Incompressible = d.Incompressible || isIncompressible
	return d
}

// AppendValue appends the value of exactly size bytes, at least MinValueSize,
// that the key has at version.
func (d Dataset) AppendValue(buffer []byte, id KeyID, version uint64, size int) []byte {
	end := len(buffer) + size
	state := mixBits(mixBits(mixBits(d.Seed^uint64(size))+version) ^ uint64(id))
	buffer = append(strconv.AppendUint(append(buffer, versionPrefix...), version, 10), ',')
	if d.Incompressible {
		for ; len(buffer) < end; state = mixBits(state) {
			buffer = binary.LittleEndian.AppendUint64(buffer, state)
		}
		return buffer[:end]
	}

	const notePrefix, suffix = `],"note":"`, `"}`
	const tagWidth = 10
	buffer = append(buffer, rulesPrefix...)
	appendRule := d.findNamespace(id).appendRule
	for separator := ""; ; separator = "," {
		length := len(buffer)
		state = mixBits(state)
		buffer = appendRule(append(buffer, separator...), state)
		if len(buffer) > end-len(notePrefix)-tagWidth-len(suffix) {
			buffer = buffer[:length]
			break
		}
	}
	buffer = appendHex(append(buffer, notePrefix...), state, tagWidth)
	for len(buffer) < end {
		state = mixBits(state)
		buffer = appendWord(append(buffer, ' '), state)
	}
	return append(buffer[:end-len(suffix)], suffix...)
}

func appendWord(buffer []byte, entropy uint64) []byte {
	return append(buffer, words[entropy%uint64(len(words))]...)
}

func appendBlocklistRule(buffer []byte, entropy uint64) []byte {
	buffer = append(buffer, `{"cidr":"`...)
	for shift := 0; shift < 24; shift += 8 {
		buffer = append(strconv.AppendUint(buffer, entropy>>shift&255, 10), '.')
	}
	buffer = strconv.AppendUint(append(buffer, `0/24","asn":`...), entropy>>24&0xffff, 10)
	buffer = append(append(buffer, `,"action":"`...),
		[...]string{"block", "block", "challenge", "log"}[entropy>>40&3]...)
	buffer = strconv.AppendUint(append(buffer, `","expires":`...), 1_800_000_000+entropy>>44, 10)
	return append(buffer, '}')
}

func appendRateLimitRule(buffer []byte, entropy uint64) []byte {
	buffer = appendWord(append(buffer, `{"path":"/`...), entropy)
	buffer = appendHex(append(buffer, `/*","client":"`...), entropy>>24, 10)
	buffer = strconv.AppendUint(append(buffer, `","requests":`...), 10+entropy>>4&1023*10, 10)
	buffer = append(append(buffer, `,"period":"`...), [...]string{"1s", "10s", "1m", "1h"}[entropy>>14&3]...)
	buffer = strconv.AppendUint(append(buffer, `","burst":`...), entropy>>16&255, 10)
	return append(buffer, '}')
}

func appendRouteRule(buffer []byte, entropy uint64) []byte {
	buffer = appendHex(append(buffer, `{"id":"`...), mixBits(^entropy), 16)
	buffer = appendWord(append(buffer, `","match":"/`...), entropy)
	buffer = appendWord(append(buffer, '/'), entropy>>4)
	buffer = appendWord(append(buffer, `","origin":"`...), entropy>>8)
	buffer = appendHex(append(buffer, '-'), entropy>>32, 8)
	buffer = strconv.AppendUint(append(buffer, `.origin.example:443","weight":`...), entropy>>12&127, 10)
	buffer = strconv.AppendUint(append(buffer, `,"timeout_ms":`...), 250+entropy>>20&31*250, 10)
	return append(buffer, '}')
}

// Validator checks answers without the history. It is not safe for concurrent use.
type Validator struct {
	Dataset  Dataset
	expected []byte
}

// ValidateAnswer returns the version of a found value. It fails if no index of
// any run could have given this answer for the key.
func (v *Validator) ValidateAnswer(id KeyID, value []byte, found bool) (version uint64, err error) {
	if !found {
		if id.IsPermanent() {
			return 0, fmt.Errorf("key %s is absent, but it is never deleted", v.Dataset.AppendKey(nil, id))
		}
		return 0, nil
	}
	if len(value) >= MinValueSize && id.Class() != Missing {
		digits, content, _ := bytes.Cut(value[len(versionPrefix):], []byte{','})
		data := v.Dataset.WithIncompressible(!bytes.HasPrefix(content, []byte(rulesPrefix)))
		if version, err := strconv.ParseUint(string(digits), 10, 32); err == nil {
			v.expected = data.AppendValue(v.expected[:0], id, version, len(value))
			if bytes.Equal(value, v.expected) {
				return version, nil
			}
		}
	}
	return 0, fmt.Errorf("key %s has a value of %d bytes that was never written: %.60q",
		v.Dataset.AppendKey(nil, id), len(value), value)
}
