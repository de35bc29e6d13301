package faults

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/hulvane/epilog/internal/harness/checker"
)

const (
	// publishedPrefix is outside the workload's prefix, whose checker keeps the state of every index.
	publishedPrefix = "published/"
	// Version n has publishedKeyCount keys from number n*keyShift, so it adds, changes and deletes keys.
	publishedKeyCount, keyShift, publishedValueSize = 15_000, 10, 800
	// publishedSize is the least that a version takes on a link, since a random letter has 4.7 bits.
	publishedSize = publishedKeyCount * publishedValueSize * 47 / 80
	// editMarker starts each value that a conflicting write puts.
	editMarker = "edit"
)

func formatPublishedKey(number int) string {
	return fmt.Sprintf("%srule-%06d", publishedPrefix, number)
}

// generatePublishedValue is a pure function, so a reader can check any value without a copy of the input.
func generatePublishedValue(version, number int) string {
	random := rand.NewPCG(uint64(version), uint64(number))
	value := fmt.Appendf(make([]byte, 0, publishedValueSize+8), "%d:", version)
	start := len(value)
	for len(value) < publishedValueSize {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	for i := start; i < len(value); i++ {
		value[i] = 'a' + value[i]%26
	}
	return string(value)
}

// listPublishedItems returns the keys of version in order.
func listPublishedItems(version int) []checker.Item {
	items := make([]checker.Item, publishedKeyCount)
	for i := range items {
		number := version*keyShift + i
		items[i] = checker.Item{Key: formatPublishedKey(number), Value: generatePublishedValue(version, number)}
	}
	return items
}

// encodeVersion returns the input file of version, in JSON Lines.
func encodeVersion(version int) (content []byte) {
	for _, item := range listPublishedItems(version) {
		content = fmt.Appendf(content, `{"key":"%s","value":"%s"}`+"\n", item.Key, item.Value)
	}
	return content
}

// listSampledNumbers returns key numbers that cover both ends and the middle of each of the first 100 versions.
// All are even, and conflicting writes use only odd ones.
func listSampledNumbers() (numbers []int) {
	for number := 0; number < publishedKeyCount+100*keyShift; number += 250 {
		numbers = append(numbers, number)
	}
	return numbers
}

// findVersion returns the version of which items are exactly the keys with the ascending numbers, or all keys if
// numbers is nil. It ignores the keys in edited.
func findVersion(items []checker.Item, numbers []int, edited map[string]bool) (version int, err error) {
	var actual []checker.Item
	for _, item := range items {
		if !edited[item.Key] {
			actual = append(actual, item)
		}
	}
	if len(actual) == 0 {
		return 0, fmt.Errorf("no key is under %s", publishedPrefix)
	}
	text, _, _ := strings.Cut(actual[0].Value, ":")
	if version, err = strconv.Atoi(text); err != nil {
		return 0, fmt.Errorf("%s has the value %.20q, which names no version", actual[0].Key, actual[0].Value)
	}
	first := version * keyShift
	if numbers == nil {
		for i := range publishedKeyCount {
			numbers = append(numbers, first+i)
		}
	}
	for _, number := range numbers {
		key := formatPublishedKey(number)
		switch {
		case number < first || number >= first+publishedKeyCount || edited[key]:
			continue
		case len(actual) == 0 || actual[0].Key > key:
			return 0, fmt.Errorf("%s of version %d is missing", key, version)
		case actual[0].Key != key || actual[0].Value != generatePublishedValue(version, number):
			return 0, fmt.Errorf("%s has the value %.20q beside version %d", actual[0].Key, actual[0].Value, version)
		}
		actual = actual[1:]
	}
	if len(actual) > 0 {
		return 0, fmt.Errorf("%s has the value %.20q beside version %d", actual[0].Key, actual[0].Value, version)
	}
	return version, nil
}
