package client_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestLargePublicationIsBinaryUnlessTheNodeReadsOnlyJSON(t *testing.T) {
	const keyCount = 1000
	txn := client.Txn{RuleSet: &client.Publication{Prefix: "a/", Complete: true, Confirmed: &client.Confirmation{}}}
	for i := range keyCount {
		txn.Ops = append(txn.Ops, client.Op{Kind: client.OpPut, Key: fmt.Sprint("a/", i), Value: []byte("1")})
	}
	for readsOnlyJSON, expected := range map[bool][]string{
		false: {apitypes.BinaryTxnType}, true: {apitypes.BinaryTxnType, ""},
	} {
		_, handler := startNode(t)
		contentTypes := make(chan string, 100)
		connection := connectClient(t, client.Config{}, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/txn" {
				contentTypes <- request.Header.Get("Content-Type")
			}
			if readsOnlyJSON {
				request.Header.Del("Content-Type")
			}
			handler(writer, request)
		})
		result := requireSuccess(connection.PublishRuleSet(t.Context(), txn))
		var actual []string
		for len(contentTypes) > 0 {
			actual = append(actual, <-contentTypes)
		}
		if actual = slices.Compact(actual); result.Summary.Added != keyCount || !slices.Equal(actual, expected) {
			t.Errorf("%v with the content types %q, expected %d added keys with %q", result.Summary, actual, keyCount,
				expected)
		}
	}
}
