package input

import "testing"

func TestColumnsOfAList(t *testing.T) { checkFiles(t, columnCases) }

func TestRangesInTwoColumns(t *testing.T) { checkFiles(t, rangeCases) }

var keyAndValue = Options{KeyColumn: "1", ValueColumn: "2"}

var columnCases = []fileCase{
	{name: "redirects.txt", options: keyAndValue,
		content:  "/a https://x.example/a#top\n/b\thttps://x.example/?ids=1,2 # note\n/c  https://x.example/c;v=1\n",
		expected: "p//a=https://x.example/a#top p//b=https://x.example/?ids=1,2 p//c=https://x.example/c;v=1"},
	{name: "commas.txt", options: keyAndValue, content: "/a, https://x.example/a#top",
		expected: "p//a=https://x.example/a#top"},
	{name: "tabs.txt", options: keyAndValue, content: "192.0.2.1\t\tport  scan", expected: "p/192.0.2.1=port  scan"},
	{name: "hashes.txt", options: keyAndValue, content: "192.0.2.1#Malicious Host#NZ",
		expected: "p/192.0.2.1=Malicious Host", notice: `line 1: column 3, "NZ", is left out`},
	{name: "words.txt", options: keyAndValue, content: "192.0.2.1 port scan", expected: "p/192.0.2.1=port",
		notice: `column 3, "scan", is left out`},
	{name: "cut-value.txt", options: keyAndValue, content: "/a,https://x.example/?ids=1,2",
		refusal: `line 1: "," may end the column "https://x.example/?ids=1"`},
	{name: "cut-key.txt", options: keyAndValue, content: "/a,b https://x.example", refusal: "may end the first column"},
	{name: "fragment.txt", options: Options{KeyColumn: "1"}, content: "/a#top", refusal: "may end the first column"},
	{name: "color.txt", options: keyAndValue, content: "a, #fff", refusal: "ends at a comment"},
	{name: "quoted.txt", options: keyAndValue, content: `a "b c"`, refusal: "between quotes"},
	{name: "networks.txt", options: Options{KeyColumn: "1"}, content: "10.0.0.0/8 192.0.2.0/24",
		refusal: "two addresses or networks"},
	{name: "geofeed.csv", options: Options{NoHeader: true, IgnoredColumns: []string{"3", "4", "5"}},
		content: "#prefix,country,region,city,postal\n192.0.2.0/24,NZ,NZ-AUK,Auckland,\n" +
			"#198.51.100.0/24,NZ,NZ-WGN,Wellington,\n",
		expected: "p/192.0.2.0/24=NZ", notice: "left out as a comment (and 1 more"},
	{name: "quoted-geofeed.csv", content: "\"192.0.2.0/24\",\"NZ\"\n\"#198.51.100.0/24\",\"NZ\"\n",
		options: Options{NoHeader: true}, expected: "p/192.0.2.0/24=NZ", notice: "line 2: "},
	{name: "titled-geofeed.csv", content: "Our networks,\n,\n192.0.2.0/24,NZ\n", options: Options{NoHeader: true},
		refusal: "line 1: the row may be a title"},
	{name: "remarks.csv", content: "key,value,Remarks\na,b,c\n", expected: "p/a=b"},
	{name: "disabled.csv", content: "key,value\n#192.0.2.0/24,a\n", notice: "left out as a comment"},
	{name: "hashtags.csv", content: "key,value\n#promo,a\n", refusal: `line 2: "#promo" may start a row`},
}

const rangeTable = "First IP,Last IP,Country\n192.0.2.0,192.0.2.130,NZ\n2001:db8::,2001:DB8::ffff,AU\n10.0.0.1,,NL\n"

var rangeCases = []fileCase{
	{name: "table.csv", content: rangeTable,
		options:  Options{KeyColumn: "first_ip", LastColumn: "last_ip", ValueColumn: "country"},
		expected: "p/10.0.0.1=NL p/192.0.2.0/25=NZ p/192.0.2.128/31=NZ p/192.0.2.130=NZ p/2001:db8::/112=AU"},
	{name: "unknown.csv", content: rangeTable, options: Options{KeyColumn: "first_ip", ValueColumn: "country"},
		refusal: "pass --last-column=last_ip"},
	{name: "ignored.csv", content: rangeTable, refusal: "line 2: 192.0.2.0 and 192.0.2.130 are two addresses",
		options: Options{KeyColumn: "first_ip", ValueColumn: "country", IgnoredColumns: []string{"last_ip"}}},
	{name: "ignored.jsonl", content: `{"from":"192.0.2.0","to":"192.0.2.3"}`, refusal: "--last-column=to",
		options: Options{KeyColumn: "from", ListValue: new("1"), IgnoredColumns: []string{"to"}}},
	{name: "records.jsonl", content: `{"from":"192.0.2.0","to":"192.0.2.3"}`, expected: "p/192.0.2.0/30=1",
		options: Options{KeyColumn: "from", LastColumn: "to", ListValue: new("1")}},
	{name: "reporter.csv", content: "ip,reporter\n192.0.2.1,198.51.100.1\n", expected: "p/192.0.2.1=1",
		options: Options{KeyColumn: "ip", LastColumn: "ip", ListValue: new("1"), IgnoredColumns: []string{"reporter"}}},
	{name: "implied-value.csv", content: "192.0.2.0,192.0.2.3\n", options: Options{NoHeader: true},
		refusal: "--last-column=2"},
	{name: "translation.csv", content: "192.0.2.0,192.0.2.3\n", options: Options{NoHeader: true, ValueColumn: "2"},
		expected: "p/192.0.2.0=192.0.2.3"},
	{name: "no-header.csv", content: "192.0.2.0,192.0.2.3,NZ\n", expected: "p/192.0.2.0/30=NZ",
		options: Options{NoHeader: true, LastColumn: "2", ValueColumn: "3"}},
	{name: "list.txt", content: "192.000.002.000\t192.000.002.255\t24", expected: "p/192.0.2.0/24=1",
		options: Options{KeyColumn: "1", LastColumn: "2"}},
	{name: "length.txt", content: "192.0.2.0 24", options: Options{KeyColumn: "1", LastColumn: "2"},
		refusal: "is not a range"},
	{name: "netmask.txt", content: "192.0.2.0 255.255.255.0 a", options: Options{KeyColumn: "1", ValueColumn: "3"},
		refusal: "may be the netmask"},
	{name: "overlap.txt", content: "10.0.0.1 10.0.0.6 a\n10.0.0.4 10.0.0.7 b", refusal: "line 2: the addresses overlap",
		options: Options{KeyColumn: "1", LastColumn: "2", ValueColumn: "3"}},
}
