package render

import (
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"strings"
)

// numberPrecision is the number of bits with which a template compares numbers.
const numberPrecision = 256

// buildComparison returns a template function that reports whether its operands have one of orders, as in
// cmp.Compare. The built-in functions would order a json.Number as text.
func buildComparison(orders ...int) func(a, b any) (bool, error) {
	return func(a, b any) (bool, error) {
		if x, y := parseNumber(a), parseNumber(b); x != nil && y != nil {
			return slices.Contains(orders, x.Cmp(y)), nil
		}
		if !isText(a) || !isText(b) {
			return false, fmt.Errorf("cannot order %.200q and %.200q; expected two numbers or two strings",
				unwrapText(a), unwrapText(b))
		}
		return slices.Contains(orders, strings.Compare(reflect.ValueOf(a).String(), reflect.ValueOf(b).String())), nil
	}
}

func isText(value any) bool {
	_, isNumber := value.(json.Number)
	return !isNumber && reflect.ValueOf(value).Kind() == reflect.String
}

// parseNumber returns nil unless value is a number.
func parseNumber(value any) *big.Float {
	if isText(value) {
		return nil
	}
	number, _, _ := big.ParseFloat(fmt.Sprint(value), 10, numberPrecision, big.ToNearestEven)
	return number
}
