-- Where the clocks go forward between local midnight and UTC's.
-- zone: Australia/Sydney

SELECT d FROM (VALUES DATE '2024-10-04', DATE '2024-10-05', DATE '2024-10-06', DATE '2024-10-07') t(d)
WHERE d BETWEEN TIMESTAMP '2024-10-04 12:00 UTC' AND DATE '2024-10-06';
--> date | [["2024-10-05"], ["2024-10-06"]]
SELECT d FROM (VALUES DATE '2024-10-05', DATE '2024-10-06') t(d) WHERE d <= TIMESTAMP '2024-10-05 23:59:59 Australia/Sydney';
--> date | [["2024-10-05"]]
SELECT to_char(TIMESTAMP '2024-10-06 02:30', 'dd hh24:mi'), to_timestamp('2024-10-06 02:30', 'yyyy-mm-dd hh24:mi');
--> varchar, timestamp(3) | [["06 03:30", "2024-10-06 02:30:00.000"]]
