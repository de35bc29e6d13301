package apitypes

import (
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// The types without their JSON methods.
type (
	plainHistoryEntry HistoryEntry
	plainDeletedRange DeletedRange
)

// historyEntryJSON has exactly one of Keys and KeysBase64.
type historyEntryJSON struct {
	plainHistoryEntry
	Keys       *[]string `json:"keys,omitzero"`
	KeysBase64 [][]byte  `json:"keys_base64,omitzero"`
}

// MarshalJSON implements json.Marshaler. If one key is not UTF-8, all are in base64, so they keep their order.
func (e HistoryEntry) MarshalJSON() ([]byte, error) {
	encoded := historyEntryJSON{plainHistoryEntry: plainHistoryEntry(e), Keys: &e.Keys}
	if slices.ContainsFunc(e.Keys, func(key string) bool { return !utf8.ValidString(key) }) {
		encoded.Keys = nil
		for _, key := range e.Keys {
			encoded.KeysBase64 = append(encoded.KeysBase64, []byte(key))
		}
	}
	return Marshal(encoded), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (e *HistoryEntry) UnmarshalJSON(data []byte) error {
	var decoded historyEntryJSON
	err := json.Unmarshal(data, &decoded, jsontext.AllowDuplicateNames(true))
	if *e = HistoryEntry(decoded.plainHistoryEntry); decoded.Keys != nil {
		e.Keys = *decoded.Keys
	}
	for _, key := range decoded.KeysBase64 {
		e.Keys = append(e.Keys, string(key))
	}
	return err
}

type deletedRangeJSON struct {
	Start       *string `json:"start,omitzero"`
	StartBase64 []byte  `json:"start_base64,omitzero"`
	End         *string `json:"end,omitzero"`
	EndBase64   []byte  `json:"end_base64,omitzero"`
	plainDeletedRange
}

// MarshalJSON implements json.Marshaler.
func (r DeletedRange) MarshalJSON() ([]byte, error) {
	encoded := deletedRangeJSON{plainDeletedRange: plainDeletedRange(r)}
	encoded.Start, encoded.StartBase64 = splitByEncoding(r.Start)
	encoded.End, encoded.EndBase64 = splitByEncoding(r.End)
	return Marshal(encoded), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (r *DeletedRange) UnmarshalJSON(data []byte) error {
	var decoded deletedRangeJSON
	err := json.Unmarshal(data, &decoded)
	*r = DeletedRange(decoded.plainDeletedRange)
	r.Start, r.End = joinEncodings(decoded.Start, decoded.StartBase64), joinEncodings(decoded.End, decoded.EndBase64)
	return err
}

func splitByEncoding(key string) (text *string, binary []byte) {
	if utf8.ValidString(key) {
		return &key, nil
	}
	return nil, []byte(key)
}

func joinEncodings(text *string, binary []byte) string {
	if text == nil || len(binary) > 0 {
		return string(binary)
	}
	return *text
}
