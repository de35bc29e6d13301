package system

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/hulvane/epilog/internal/model/errcode"
)

// PercentKey is the key of a Selector that picks a share of the sites. No label has it.
const PercentKey = "percent"

// Selector picks sites. "KEY=VALUE" picks those with that label, and "percent=N" a stable share of all.
// ParseSelector returns the canonical spelling, so equal selectors are equal strings.
type Selector string

// ParseSelector returns the Selector that text spells, or an InvalidRequest error.
func ParseSelector(text string) (Selector, error) {
	refuse := func(expected string) (Selector, error) {
		return "", errcode.New(errcode.InvalidRequest, "selector is %.200q, expected %s", text, expected)
	}
	key, value, hasValue := strings.Cut(text, "=")
	key, value = strings.TrimSpace(key), strings.TrimSpace(value)
	switch {
	case !hasValue:
		return refuse("KEY=VALUE, such as ring=canary, or percent=N")
	case key == PercentKey:
		percent, err := strconv.ParseFloat(strings.TrimSuffix(value, "%"), 64)
		if isValid := err == nil && percent > 0 && percent <= 100; !isValid {
			return refuse("a percent above 0 and up to 100")
		}
		value = strconv.FormatFloat(percent, 'f', -1, 64)
	case !labelKeyPattern.MatchString(key):
		return refuse("a label key that matches " + labelKeyPattern.String())
	case !labelValuePattern.MatchString(value):
		return refuse("a label value that matches " + labelValuePattern.String())
	}
	return Selector(key + "=" + value), nil
}

// ParseSelectors is ParseSelector for each of texts. It drops repeats, and keeps the order.
func ParseSelectors(texts []string) (selectors []Selector, err error) {
	for _, text := range texts {
		selector, err := ParseSelector(text)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(selectors, selector) {
			selectors = append(selectors, selector)
		}
	}
	return selectors, nil
}

// NamesSite reports whether s selects by SiteLabel.
func (s Selector) NamesSite() bool { return strings.HasPrefix(string(s), SiteLabel+"=") }

// Matches reports whether s picks the site with labels, which come from FindSiteLabels.
func (s Selector) Matches(labels map[string]string) bool {
	key, value, _ := strings.Cut(string(s), "=")
	if key != PercentKey {
		return value != "" && labels[key] == value
	}
	percent, err := strconv.ParseFloat(value, 64)
	return err == nil && ComputePercentile(labels[SiteLabel]) < percent
}

// ComputePercentile returns a number from 0 up to, but excluding, 100. "percent=N" picks the site if it is below N.
//
// It depends on siteName alone, and is part of the stored format. So a larger N only adds sites, no change of the
// roster moves a site in or out, and a scoped follower needs no other site's record.
// The share is exact only on average.
func ComputePercentile(siteName string) float64 {
	const bucketCount = 1_000_000
	digest := sha256.Sum256([]byte(siteName))
	return float64(binary.BigEndian.Uint64(digest[:])%bucketCount) / (bucketCount / 100)
}
