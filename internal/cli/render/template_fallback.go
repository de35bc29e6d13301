package render

import (
	"errors"
	"slices"
)

// replaceItems returns data.Items without what the template fails on. A template does not tell which item that is,
// so it is executed with each item alone, and then with a plain word for the item's value or its key.
//
// Neither word helps for a value that is not the JSON that the template reads. That item is a fault of its value.
// An item whose key is in syntaxKeys stays, unless its value fails too.
func replaceItems(
	parsed checkedTemplate, data templateData, syntaxKeys []string, output *Output,
) ([]templateItem, error) {
	checkItem := func(item templateItem) error {
		single := data
		single.Items = []templateItem{item}
		_, err := executeTemplate(parsed, single)
		return err
	}
	plainKey, plainFullKey := storedText(placeholderValue), storedText(data.Prefix+placeholderValue)
	items := make([]templateItem, 0, len(data.Items))
	var hasRejectedValue bool
	for _, item := range data.Items {
		cause := checkItem(item)
		if cause == nil {
			items = append(items, item)
			continue
		}
		stored := Item{string(item.Key), string(item.Value)}
		if checkItem(templateItem{item.Key, item.FullKey, placeholderValue}) == nil {
			item.Value = storedText(output.unrenderable.replaceValue(stored, cause))
			items = append(items, item)
			continue
		}
		acceptsValue := checkItem(templateItem{plainKey, plainFullKey, item.Value}) == nil
		isSyntaxKey := acceptsValue && errors.Is(cause, errArgumentIsSyntax)
		if _, isKept := slices.BinarySearch(syntaxKeys, stored.Key); isSyntaxKey && isKept {
			output.addWarning("the key %.200q stays syntax, as the file already had it, but a new server would not "+
				"render it; move it into the template, and delete it", data.Prefix+stored.Key)
			items = append(items, item)
			continue
		}
		acceptsPlainKey := acceptsValue || checkItem(templateItem{plainKey, plainFullKey, placeholderValue}) == nil
		// The file of an earlier release can hold a key that is syntax, so that one is treated like a rejected value.
		if acceptsPlainKey && !wordPattern.MatchString(stored.Key) && !errors.Is(cause, errArgumentIsSyntax) {
			output.unrenderable.omitKey(stored, cause)
			continue
		}
		output.unrenderable.faults = append(output.unrenderable.faults,
			fault{item: stored, cause: cause, isSyntaxKey: isSyntaxKey})
		hasRejectedValue = true
	}
	if hasRejectedValue {
		return nil, output.unrenderable.requireUsable(false)
	}
	return items, nil
}
