# A date template consumed the digits of an unsupported field

Found by an independent model tester, who ran the statements of PostgreSQL's regression suite on both servers.

## How it showed

`to_date('2020111', 'YYYYDDD')` returned the year 2020111, and `to_date('202005', 'YYYYWW')` the year 202005. The manual promises 0A000 for both fields.

## Cause

A field has a fixed width if the next one starts with a digit, and `TimestampTemplateParser` knew that only of the supported fields. So `YYYY` read all digits, and the input ended before the field that would have been refused.

## Fix

The rule covers every numeric field. Refusing the whole template in advance would also have failed calls whose input ends earlier, which have PostgreSQL's result.

## Cost

None.

## Test

`missing_features.test`.
