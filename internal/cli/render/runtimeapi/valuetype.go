package runtimeapi

import (
	"errors"
	"net/netip"
	"regexp"
)

// ValueType is what the converters of a map require of each value.
type ValueType string

const (
	// AnyValue is for converters such as map_str and map_ip.
	AnyValue ValueType = ""
	// IntegerValue is for the converters whose names end in _int.
	IntegerValue ValueType = "integer"
	// AddressValue is for the converters whose names have a second _ip, such as map_str_ip.
	AddressValue ValueType = "address"
)

// integerPattern matches what HAProxy's read_int64 consumes. It saturates, and takes no digits for 0.
var integerPattern = regexp.MustCompile(`^[+-]?[0-9]*$`)

// AcceptsValue reports whether HAProxy can parse value.
func (t ValueType) AcceptsValue(value string) bool {
	if t == AddressValue {
		address, err := netip.ParseAddr(value)
		return err == nil && address.Zone() == ""
	}
	return t != IntegerValue || integerPattern.MatchString(value)
}

// DetectValueType tries a value of each type in a version that is never committed. No command shows the type of an
// empty map.
func (m Map) DetectValueType() (ValueType, error) {
	const key = "100::" // It is valid as text and as an address.
	verb, _, err := m.prepareVersion()
	if err != nil {
		return AnyValue, err
	}
	for _, sample := range []struct {
		value     string
		valueType ValueType
	}{{"text", AnyValue}, {"1", IntegerValue}, {key, AddressValue}} {
		if err := m.addEntries(verb, []Entry{{key, sample.value}}); !errors.Is(err, ErrRefused) {
			return sample.valueType, err
		}
	}
	return AnyValue, nil
}
