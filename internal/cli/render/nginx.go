package render

import (
	"fmt"
	"math/bits"
	"regexp"
	"strings"

	"github.com/hulvane/epilog/internal/base/plural"
)

const (
	// maxNginxTokenSize is below the buffer of 4096 bytes through which nginx parses
	// its configuration.
	maxNginxTokenSize = 4090
	// nginxPointerSize is the size of the pointer that starts each entry of a hash
	// bucket, and of the one that ends the bucket.
	nginxPointerSize = 8
	// nginxDefaultHashCapacity is what the 2048 buckets of the default
	// map_hash_max_size hold at 4 KiB each. A lookup scans one bucket, and nginx
	// refuses to start if any exceeds 64 KiB.
	nginxDefaultHashCapacity = 2048 * 4096
)

var nginxEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// NewNginxMapFormatter returns a Formatter of lines to include in an nginx map
// block, for an nginx whose map_hash_bucket_size is at least bucketSize. Every key
// matches only itself, apart from ASCII case, whatever it would mean to nginx.
//
// nginx refuses to start if a key does not fit a bucket, or if two keys differ only
// in case. Such keys are written as regular expressions, which it tries one by one.
func NewNginxMapFormatter(bucketSize int) Formatter {
	return func(output *Output, snapshot *Snapshot) error {
		output.writeStrings(fileHeader)
		writeNginxEntries(output, snapshot, bucketSize, false)
		if output.needsFingerprint {
			writeNginxFingerprintEntry(output, computeDigest(snapshot, "nginx-map", bucketSize).buildTextFingerprint())
		}
		return nil
	}
}

func writeNginxFingerprintEntry(output *Output, entry fingerprint) {
	output.fingerprint = entry
	output.writeStrings(fingerprintComment, entry.Key, " ", entry.Value, ";\n")
}

// writeNginxEntries writes the lines of a map block. If isCaseSensitive, it returns the keys that it has left to the
// hash table, whose case the caller must check. Each is valid as a value.
func writeNginxEntries(output *Output, snapshot *Snapshot, bucketSize int, isCaseSensitive bool) (hashedKeys []string) {
	longKeyOperator := `~*^`
	if isCaseSensitive {
		longKeyOperator = `~^`
	}
	caseConflicts := findCaseConflicts(snapshot)
	var longKeyCount, requiredBucketSize, totalEntrySize int
	for _, item := range snapshot.Items {
		entrySize := computeNginxEntrySize(item.Key)
		needsExactCase := caseConflicts[item.Key] || isCaseSensitive && strings.Contains(item.Key, "$")
		isLong := entrySize+nginxPointerSize > bucketSize
		var pattern string
		switch {
		case needsExactCase:
			pattern = `~^` + regexp.QuoteMeta(item.Key) + `\z`
		case isLong:
			pattern = longKeyOperator + regexp.QuoteMeta(item.Key) + `\z`
		default:
			pattern = protectNginxKey(item.Key)
		}
		key, err := escapeNginxLiteral(pattern)
		if err != nil {
			output.unrenderable.omitKey(item, err)
			continue
		}
		value, err := escapeNginxValue(item.Value)
		if err != nil {
			value = output.unrenderable.replaceValue(item, err)
		}
		totalEntrySize += entrySize
		if !needsExactCase && isLong {
			longKeyCount++
			requiredBucketSize = max(requiredBucketSize, roundUpToPowerOfTwo(entrySize+nginxPointerSize))
		} else if !needsExactCase && isCaseSensitive {
			hashedKeys = append(hashedKeys, item.Key)
		}
		output.writeStrings(`"`, key, `" "`, value, "\";\n")
	}
	if longKeyCount > 0 {
		output.addWarning("nginx tries keys that are too long for its hash table one by one (%s); "+
			"put 'map_hash_bucket_size %d;' before the first map block, then pass --nginx-bucket-size %[2]d",
			plural.FormatCount(longKeyCount, "key"), requiredBucketSize)
	}
	if totalEntrySize > nginxDefaultHashCapacity {
		output.addWarning("a map of this size needs 'map_hash_max_size %d;' or more before the first map block",
			roundUpToPowerOfTwo(len(snapshot.Items)))
	}
	return hashedKeys
}

// computeNginxEntrySize returns the size of key in a hash bucket: a pointer, a
// 16-bit length and the key, aligned to a pointer.
func computeNginxEntrySize(key string) int {
	return nginxPointerSize + (2+len(key)+nginxPointerSize-1)/nginxPointerSize*nginxPointerSize
}

func roundUpToPowerOfTwo(number int) int { return 1 << bits.Len(uint(number-1)) }

// protectNginxKey prepends the backslash that keeps key from being read as a
// regular expression or as a parameter of the map block.
func protectNginxKey(key string) string {
	isParameter := key == "default" || key == "include" || key == "hostnames" || key == "volatile"
	if isParameter || strings.HasPrefix(key, "~") || strings.HasPrefix(key, `\`) {
		return `\` + key
	}
	return key
}

// findCaseConflicts returns the keys that equal another key if ASCII case is ignored.
func findCaseConflicts(snapshot *Snapshot) map[string]bool {
	conflicts, keysByLowerCase := map[string]bool{}, map[string]string{}
	for _, item := range snapshot.Items {
		if classifyBytes(item.Key)&classUpperCase == 0 {
			continue
		}
		lowerCase := strings.Map(toLowerASCII, item.Key)
		if other, found := keysByLowerCase[lowerCase]; found {
			conflicts[item.Key], conflicts[other] = true, true
		} else if snapshot.hasKey(lowerCase) {
			conflicts[item.Key], conflicts[lowerCase] = true, true
		}
		keysByLowerCase[lowerCase] = item.Key
	}
	return conflicts
}

func toLowerASCII(character rune) rune {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}

// FormatNginxGeo writes lines to include in an nginx geo block, which expands no
// variables in its values.
func FormatNginxGeo(output *Output, snapshot *Snapshot) error {
	output.writeStrings(fileHeader)
	writeNginxNetworks(output, snapshot)
	if output.needsFingerprint {
		writeNginxFingerprintEntry(output, computeDigest(snapshot, "nginx-geo").buildAddressFingerprint())
	}
	return nil
}

func writeNginxNetworks(output *Output, snapshot *Snapshot) {
	for _, item := range listNetworks(output, snapshot) {
		value, err := escapeNginxLiteral(item.Value)
		if err != nil {
			value = output.unrenderable.replaceValue(item, err)
		}
		if item.Key == "255.255.255.255/32" { // nginx takes this address for a parse error, unless it stands alone.
			item.Key = "255.255.255.255"
		}
		output.writeStrings(item.Key, ` "`, value, "\";\n")
	}
}

// quoteNginx returns one argument of an nginx directive.
func quoteNginx(text string) (string, error) {
	escaped, err := escapeNginxValue(text)
	return `"` + escaped + `"`, err
}

// escapeNginxValue is escapeNginxLiteral for a position where nginx expands variables.
func escapeNginxValue(text string) (string, error) {
	if strings.IndexByte(text, '$') >= 0 {
		return "", fmt.Errorf("%.200q contains $, which nginx expands as a variable and cannot escape", text)
	}
	return escapeNginxLiteral(text)
}

// escapeNginxLiteral returns text as it must appear between double quotes.
func escapeNginxLiteral(text string) (string, error) {
	if classifyBytes(text)&(classUnusual|classNginxSyntax) != 0 {
		if err := checkPrintable(text); err != nil {
			return "", err
		}
		text = nginxEscaper.Replace(text)
	}
	if len(text) > maxNginxTokenSize {
		return "", fmt.Errorf("%.60q... has %d bytes when escaped, over nginx's limit of %d",
			text, len(text), maxNginxTokenSize)
	}
	return text, nil
}
