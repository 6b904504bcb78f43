package enrol

var Electorate = electorate
